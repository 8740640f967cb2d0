package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Sends commits through the procedure {@code commit_2}. */
final class Commits implements Lane.Work<Commits.Pending> {
  private final RowAges ages;

  Commits(RowAges ages) {
    this.ages = ages;
  }

  @Override
  public void send(Session session, List<Pending> offered) throws SQLException {
    List<Pending> batch = withDistinctKeys(offered);
    List<Step> steps = new ArrayList<>();
    List<Step> lateWrites = new ArrayList<>();
    List<Archived> receipts = new ArrayList<>();
    for (int n = 1; n <= batch.size(); n++) {
      List<Commit.Write> writes = batch.get(n - 1).commit.writes();
      for (Commit.Write write : writes) {
        byte[] key = Schema.keyBytes(write.key());
        steps.add(new Step(n, key, write, writes.size() == 1));
        if (writes.size() > 1) {
          lateWrites.add(new Step(n, key, write, true));
        }
        for (Receipt receipt : write.archive()) {
          receipts.add(new Archived(n, key, receipt));
        }
      }
    }
    // If a commit has a key twice, the newer epoch's claim must come before the older one's check.
    steps.sort(
        Comparator.comparing((Step step) -> step.write.key())
            .thenComparingLong(step -> -step.write.epoch()));
    steps.addAll(lateWrites);
    List<Step> erasures =
        steps.stream().filter(step -> step.writes && step.write.erases()).toList();
    RowAges.Moment sent = ages.now();
    String outcomes =
        session.call(
            String.class,
            "commit_2",
            Columns.numbers(batch, pending -> pending.commit.member()),
            Columns.numbers(batch, pending -> pending.commit.sequence()),
            Columns.numbers(batch, pending -> pending.commit.showOldMillis()),
            Columns.numbers(steps, Step::commit),
            Columns.bytes(steps, Step::key),
            Columns.numbers(steps, step -> step.write.epoch()),
            Columns.numbers(steps, step -> step.write.row().version()),
            Columns.numbers(steps, step -> step.write.row().newestRequestMillis()),
            Columns.bytes(steps, step -> step.writes ? step.write.row().ledger() : null),
            Columns.bytes(steps, step -> step.writes ? step.write.row().value() : null),
            Columns.numbers(steps, step -> step.write.margins().head()),
            Columns.numbers(steps, step -> step.write.margins().tail()),
            Columns.flags(steps, step -> step.write.claims()),
            Columns.numbers(receipts, Archived::commit),
            Columns.bytes(receipts, Archived::key),
            Columns.numbers(receipts, archived -> archived.receipt.id().issuedAtMillis()),
            Columns.bytes(receipts, archived -> Schema.requestBytes(archived.receipt.id())),
            Columns.bytes(receipts, Archived::encoded),
            Columns.numbers(erasures, Step::commit),
            Columns.bytes(erasures, Step::key));
    ages.saw(outcomes.substring(batch.size()), sent);
    for (int i = 0; i < batch.size(); i++) {
      Pending pending = batch.get(i);
      pending.answer(pending.caller, outcomes.charAt(i) != 'F');
    }
  }

  /** A row that one commit has checked must not change before that commit writes it. */
  private static List<Pending> withDistinctKeys(List<Pending> offered) {
    Set<Key> keys = new HashSet<>();
    for (int i = 0; i < offered.size(); i++) {
      for (Commit.Write write : offered.get(i).commit.writes()) {
        if (!keys.add(write.key()) && i > 0) {
          return offered.subList(0, i);
        }
      }
    }
    return offered;
  }

  /** Locks and checks a row, and perhaps writes it. Commits are numbered from 1, as in SQL. */
  private record Step(int commit, byte[] key, Commit.Write write, boolean writes) {}

  private record Archived(int commit, byte[] key, Receipt receipt) {
    byte[] encoded() {
      return Wire.toBytes(out -> Encodings.putReceipt(out, receipt));
    }
  }

  /** A commit and who waits for it. */
  static final class Pending extends Request {
    private final Commit commit;
    private final Consumer<Boolean> caller;

    Pending(Commit commit, Consumer<Boolean> caller) {
      this.commit = commit;
      this.caller = caller;
    }

    @Override
    long bytes() {
      return commit.bytes() + (long) Lane.ROW_BYTES * commit.writes().size();
    }

    @Override
    void refused() {
      answer(caller, false);
    }

    @Override
    public String toString() {
      return "the commit of " + commit.writes().stream().limit(3).map(Commit.Write::key).toList();
    }
  }
}
