package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends claims, reads and look-ups through the procedure {@code load_4}. */
final class Loads implements Lane.Work<Loads.Ask> {
  private static final String UNINDEXED = " unindexed";

  private final AnswerSize answerSize = new AnswerSize();
  private final RowAges ages;
  private final Supplier<Duration> retention;

  Loads(RowAges ages, Supplier<Duration> retention) {
    this.retention = retention;
    this.ages = ages;
  }

  static Ask claim(long owner, Key key, long epoch, Consumer<Store.Claim> caller) {
    return new Ask(key, epoch, null, true, owner) {
      @Override
      void read(Buffer in, long horizonMillis, long oldNanos) {
        answer(
            caller,
            in.readBoolean()
                ? new Store.Claim(
                    Columns.getRow(in.skipBytes(1 + Integer.BYTES)), epoch, horizonMillis)
                : new Store.Claim(null, in.readLong(), horizonMillis));
      }
    };
  }

  static Ask read(Key key, Consumer<Store.Reading> caller) {
    return new Ask(key, 0, null, false, Store.Reading.UNKNOWN) {
      @Override
      void read(Buffer in, long horizonMillis, long oldNanos) {
        answer(
            caller,
            Columns.withOwner(Columns.getReading(in.skipBytes(1), horizonMillis, oldNanos), in));
      }
    };
  }

  static Ask lookUp(Key key, RequestId id, Duration retention, Consumer<Store.Lookup> caller) {
    // The sign has a meaning of its own, and no receipt is from before 1970.
    long issuedMillis = Math.max(1, id.issuedAtMillis());
    long number = id.generated() ? issuedMillis : -issuedMillis;
    return new Ask(key, number, Schema.requestBytes(id), false, Store.Reading.UNKNOWN) {
      @Override
      void read(Buffer in, long horizonMillis, long oldNanos) {
        byte[] found = Columns.getSized(in);
        Receipt receipt = found == null ? null : Encodings.getStoredReceipt(new Buffer(found));
        // A receipt may stay for a while after its time, and must not hold its name meanwhile.
        // The horizon does not say when that is, since a restore brings it up to the present.
        long expiredMillis =
            Math.min(issuedMillis, System.currentTimeMillis()) - retention.toMillis();
        boolean expiredNamesake =
            receipt != null
                && receipt.id().issuedAtMillis() <= Math.min(horizonMillis, expiredMillis)
                && !IssueTimes.match(id, receipt.id());
        if ((receipt == null || expiredNamesake) && !id.generated() && !couldFindNames) {
          refused();
        } else {
          answer(caller, new Store.Lookup(expiredNamesake ? null : receipt, horizonMillis));
        }
      }
    };
  }

  @Override
  public void send(Session session, List<Ask> offered) throws SQLException {
    // Every row is read before any is claimed, so a second claim of a key waits for the next batch.
    Set<Key> claimed = new HashSet<>();
    List<Ask> batch =
        offered.stream()
            .filter(ask -> !ask.isClaim || claimed.add(ask.key))
            .limit(answerSize.fitting(offered.size()))
            .sorted(Comparator.comparing(ask -> ask.key))
            .toList();
    RowAges.Old old = ages.old();
    RowAges.Moment sent = ages.now();
    long sentNanos = System.nanoTime();
    byte[] answer =
        session.call(
            byte[].class,
            "load_4",
            Lane.BATCH_BYTES,
            System.currentTimeMillis(),
            retention.get().toMillis(),
            old.snapshot(),
            Columns.bytes(batch, ask -> Schema.keyBytes(ask.key)),
            Columns.numbers(batch, ask -> ask.number),
            Columns.bytes(batch, ask -> ask.request),
            Columns.flags(batch, ask -> ask.isClaim),
            Columns.numbers(batch, ask -> ask.owner));
    answerSize.answered(batch.size(), answer.length, System.nanoTime() - sentNanos);
    Buffer in = new Buffer(answer);
    long horizonMillis = in.readLong();
    String seen = Columns.getText(in);
    ages.saw(seen.replace(UNINDEXED, ""), sent);
    for (int i = 0; in.isReadable(); i++) {
      batch.get(i).couldFindNames = !seen.endsWith(UNINDEXED);
      batch.get(i).read(in, horizonMillis, old.nanos());
    }
  }

  /** One question about one key. */
  abstract static class Ask extends Request {
    private final Key key;
    private final long number;
    private final byte @Nullable [] request;
    private final boolean isClaim;
    private final long owner;

    /** Whether the call that answers it had the index of names, or needed none. */
    boolean couldFindNames;

    /** The number is a claim's epoch, or a request's issue time, negated to search by name. */
    Ask(Key key, long number, byte @Nullable [] request, boolean isClaim, long owner) {
      this.key = key;
      this.number = number;
      this.request = request;
      this.isClaim = isClaim;
      this.owner = owner;
    }

    /**
     * Takes its part of the procedure's answer. A row that it calls old is {@code oldNanos} old.
     */
    abstract void read(Buffer in, long horizonMillis, long oldNanos);

    @Override
    final long bytes() {
      return Lane.ROW_BYTES;
    }

    @Override
    public final String toString() {
      return "to load " + key;
    }
  }
}
