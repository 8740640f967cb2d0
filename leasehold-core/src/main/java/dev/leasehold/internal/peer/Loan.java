package dev.leasehold.internal.peer;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;

/**
 * A key's committed state, lent to a transaction. Its owner holds the key still meanwhile.
 *
 * @param promisedMillis the time on the borrower's steady clock before which nobody will claim the
 *     key, unless the borrower ends the loan; 0 if that is not promised. In the answer to a request
 *     it counts from when that was sent.
 * @param vacant whether nobody owns the key, so that the commit must claim the epoch
 */
public record Loan(Key key, long epoch, long id, Row row, long promisedMillis, boolean vacant) {
  /**
   * No key has this epoch. In its place it says that a promise comes first, or 0 for a vacant key,
   * which has none.
   */
  private static final long TERMS = 0;

  /** Returns the answer to a request with its promise on the clock of the member that asked. */
  public Loan askedAt(long steadyMillis) {
    return promisedMillis == 0
        ? this
        : new Loan(key, epoch, id, row, steadyMillis + promisedMillis, vacant);
  }

  static void put(Buffer out, Loan loan) {
    Encodings.putKey(out, loan.key);
    if (loan.promisedMillis != 0 || loan.vacant) {
      Wire.putNumber(out, TERMS);
      Wire.putNumber(out, loan.promisedMillis);
    }
    Wire.putNumber(out, loan.epoch);
    Encodings.putRow(out.writeLong(loan.id), loan.row);
  }

  static Loan get(Buffer in) {
    Key key = Encodings.getKey(in);
    long epoch = Wire.getNumber(in);
    boolean hasTerms = epoch == TERMS;
    long promisedMillis = 0;
    if (hasTerms) {
      promisedMillis = Wire.getNumber(in);
      epoch = Wire.getNumber(in);
    }
    return new Loan(
        key,
        epoch,
        in.readLong(),
        Encodings.getRow(in),
        promisedMillis,
        hasTerms && promisedMillis == 0);
  }
}
