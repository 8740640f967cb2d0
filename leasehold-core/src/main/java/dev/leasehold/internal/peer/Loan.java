package dev.leasehold.internal.peer;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;

/** A key's committed state, lent for one transaction. Its owner holds the key still meanwhile. */
public record Loan(Key key, long epoch, long id, Row row) {
  static void put(Buffer out, Loan loan) {
    Encodings.putKey(out, loan.key);
    Wire.putNumber(out, loan.epoch);
    Encodings.putRow(out.writeLong(loan.id), loan.row);
  }

  static Loan get(Buffer in) {
    return new Loan(Encodings.getKey(in), Wire.getNumber(in), in.readLong(), Encodings.getRow(in));
  }
}
