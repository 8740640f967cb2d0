package dev.leasehold.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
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

  @Test
  void aWriteUnderACallersIdKeepsItsOrderAtAnOlderOwner() {
    Stamp stamp = new Stamp(RequestId.of("order", Instant.EPOCH), true, 5, null, 6, new byte[] {7});
    Function<Stamp, Forward> under =
        each ->
            new Forward(
                1, 2, 3, 4, KEY, true, false, 5, 6, new Ask.Erase(each), 7, 8, true, List.of(9L));
    assertThat(under.apply(stamp).at(Level.V0_9))
        .isEqualTo(under.apply(stamp.forOlder(Level.V0_9)));
    assertThat(under.apply(stamp).at(Level.V0_8)).isNull();
  }

  @Test
  void anOwnerThatCouldNotKeepItsOrderIsNotSentIt() {
    assertThat(AFTER_THREE.at(Level.V0_9)).isSameAs(AFTER_THREE);
    assertThat(AFTER_THREE.at(Level.V0_8)).isNull();
  }
}
