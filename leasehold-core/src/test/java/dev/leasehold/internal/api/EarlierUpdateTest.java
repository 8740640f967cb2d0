package dev.leasehold.internal.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.RequestId;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The receipt of an update from before updates had names proves neither a retry nor a reuse. */
class EarlierUpdateTest {
  private static final RequestId ID = RequestId.parse("order@2027-01-01T00:00:00Z");

  // What release 0.11.1 stored for an update of player/ada. Up to 0.10.0 there was no call.
  private static final long FINGERPRINT = -3119160994566080249L;
  private static final byte[] CALL =
      HexFormat.of().parseHex("db53158a04f8e1fde3b0c44298fc1c140000");

  private static final List<Receipt> STORED =
      List.of(
          new Receipt(ID, FINGERPRINT, Receipt.Outcome.APPLIED, null, 0, CALL),
          new Receipt(ID, FINGERPRINT, Receipt.Outcome.APPLIED, null, 0, null));

  @Test
  void aNamedUpdateCannotBeComparedWithIt() {
    for (Receipt stored : STORED) {
      assertThat(verdict(Arguments.UPDATE, stored)).isEqualTo(Verdict.UNCOMPARED);
    }
  }

  @Test
  void aPutIsStillAnotherRequest() {
    for (Receipt stored : STORED) {
      assertThat(verdict("=set", stored)).isEqualTo(Verdict.OTHER);
    }
  }

  private static Verdict verdict(String call, Receipt stored) {
    Arguments arguments =
        new Arguments(
            call,
            List.of(new Key("player", "ada")),
            Codecs.string(),
            List.of(Value.of("pay 30".getBytes(UTF_8))),
            List.of());
    Stamp stamp = arguments.stamp(ID);
    assertThat(Fingerprints.match(stamp.fingerprint(), stored.fingerprint())).isFalse();
    return new RetryCheck(arguments, stamp, new OpenSchemas()).judge(stored);
  }
}
