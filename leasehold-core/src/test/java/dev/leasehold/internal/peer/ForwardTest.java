package dev.leasehold.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForwardTest {
  private static final Key KEY = new Key("t", "a");
  private static final Forward AFTER_THREE =
      new Forward(
          1, 2, 3, 4, KEY, true, false, 5, 6, Ask.Plain.READ, 7, 8, true, List.of(9L, 300L));

  @Test
  void aCallThatFollowsSeveralWritesHasAFormThatNeverChanges() {
    byte[] sample =
        HexFormat.of().parseHex("ec00000000000000010203040174016101000506000708010209ac02");
    assertThat(Wire.toBytes(out -> Messages.put(out, AFTER_THREE))).isEqualTo(sample);
    assertThat(Messages.get(new Buffer(sample), PeerMessage.READER)).isEqualTo(AFTER_THREE);
  }
}
