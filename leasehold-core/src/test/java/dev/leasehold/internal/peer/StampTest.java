package dev.leasehold.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Stamp.DueTimer;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The bytes of each form of a stamp, as 0.9.0 sends them. They never change. */
class StampTest {
  private static final RequestId ID = new RequestId("", 2, 3, 1);

  @Test
  void aCallersWrite() {
    check(new Stamp(ID, false, 0), "0102030000");
    check(new Stamp(ID, true, 5), "0102030105");
    check(new Stamp(ID, true, 5, null, 6, null), "01020303050000000000000006");
  }

  @Test
  void aCallersWriteWithAProofOrACall() {
    Stamp stamp = new Stamp(ID, true, 5, null, 6, new byte[] {7});
    check(stamp, "010203050500000000000000060107");
    check(new Stamp(ID, true, 5, null, 6, null), "01020303050000000000000006");
    check(new Stamp(ID, true, 5), "0102030105");
  }

  @Test
  void aWriteUnderAnIdFromARecord() {
    Stamp stamp =
        new Stamp(RecordedIds.named(RecordedIds.MARK, ID), true, 5, null, 6, new byte[] {7});
    check(stamp, "010203060500000000000000060107");
  }

  @Test
  void aTimersRun() {
    check(
        new Stamp(ID, false, 0, new DueTimer("end", 7, 300, false)),
        "010203020003656e640000000000000007ac02");
  }

  @Test
  void theRunOfATimerThatHasHung() {
    check(
        new Stamp(ID, false, 0, new DueTimer("end", 7, 300, true)),
        "010203040003656e640000000000000007ac02");
  }

  @Test
  void theRunOfASentCommand() {
    check(
        new Stamp(ID, false, 0, new DueTimer("end", 7, 300, true, new Key("a", "b"))),
        "010203070003656e640000000000000007ac020101610162");
  }

  private static void check(Stamp stamp, String hex) {
    assertThat(HexFormat.of().formatHex(Wire.toBytes(out -> Stamp.put(out, stamp)))).isEqualTo(hex);
    assertThat(Stamp.get(new Buffer(HexFormat.of().parseHex(hex))))
        .usingRecursiveComparison()
        .isEqualTo(stamp);
  }
}
