package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.internal.row.RowIds;
import dev.leasehold.store.ClusterMemory;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Store;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a request that was dated ahead from running again after a restore. The restored database
 * knows nothing of it, and its horizon covers only the dates up to the restore.
 *
 * <p>So such a date goes into the coordinator's mark before its commit is sent. When the lineage
 * changes, the dates that were noted count as lost, and their ids are shown a horizon that has
 * passed them. The stored horizon stays where it is, since it would refuse every new request.
 */
final class IdsAhead {
  /**
   * An id that is no further ahead is not noted, and every restore counts that much as lost. With a
   * retry's rounding, it is over before the anchor has moved.
   */
  private static final long UNNOTED_MILLIS = 500;

  private final ClusterMemory memory;
  private final AnchorKeeper keeper;

  private volatile Note note = new Note("", Dates.NONE, Dates.NONE);
  private volatile Time time = new Time(0, System.nanoTime());
  private long storedHorizonMillis;

  /** What the database's clock had passed at a moment. */
  private record Time(long millis, long nanos) {}

  /** The dates ahead that have been committed in a lineage, and those of earlier lineages. */
  private record Note(String lineage, Dates noted, Dates lost) {
    String toText() {
      return String.join(" ", lineage, noted.toText(), lost.toText());
    }

    static Note parse(String text, String lineageIfEmpty) {
      String[] words = text.split(" ", -1);
      return text.isEmpty()
          ? new Note(lineageIfEmpty, Dates.NONE, Dates.NONE)
          : new Note(words[0], Dates.parse(words[1]), Dates.parse(words[2]));
    }
  }

  IdsAhead(ClusterMemory memory, AnchorKeeper keeper) {
    this.memory = memory;
    this.keeper = keeper;
  }

  /** Takes the admitted server's time. */
  void sawTime(long databaseMillis) {
    time = new Time(databaseMillis, System.nanoTime());
  }

  /** Learns what has been lost. It comes after the anchor's move, and before any answer. */
  synchronized void admit(String lineage, long horizonMillis) throws SQLException {
    storedHorizonMillis = horizonMillis;
    update(lineage, List.of());
  }

  /** Returns once the coordinator has the dates of those of the writes' ids that are ahead. */
  void note(List<Commit.Write> writes) throws SQLException {
    Time seen = time;
    long databaseMillis =
        seen.millis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - seen.nanos);
    // If the database's clock is ahead too, its successor's may not be.
    long coveredMillis = Math.min(databaseMillis, System.currentTimeMillis()) + UNNOTED_MILLIS;
    List<RequestId> ids = new ArrayList<>();
    for (Commit.Write write : writes) {
      if (write.row().newestRequestMillis() > coveredMillis) {
        ids.addAll(RowIds.of(write.row()));
        write.archive().forEach(receipt -> ids.add(receipt.id()));
      }
    }
    ids.removeIf(id -> id.issuedAtMillis() <= coveredMillis || note.noted.hasRetriesOf(id));
    if (!ids.isEmpty()) {
      synchronized (this) {
        update(note.lineage, ids);
      }
    }
  }

  private void update(String lineage, List<RequestId> ids) throws SQLException {
    while (true) {
      LastMark mark = LastMark.in(memory);
      // This is read second, so a process that has missed a restore cannot undo its successor's
      // note.
      Anchor anchor = keeper.view().anchor();
      if (!anchor.lineage().equals(lineage)) {
        throw new SQLException("The cluster has moved to another database.", Session.MAY_PASS);
      }
      Note next = inLineage(Note.parse(mark.note(), lineage), lineage);
      // No restore is accepted whose horizon is before the anchor's time, unless that clock is
      // wrong.
      Dates noted = next.noted.after(Math.min(anchor.databaseMillis(), System.currentTimeMillis()));
      for (RequestId id : ids) {
        noted = noted.withRetriesOf(id);
      }
      next = new Note(lineage, noted, next.lost);
      if (next.toText().equals(mark.note()) || mark.replaceNote(next.toText(), anchor, memory)) {
        note = next;
        return;
      }
    }
  }

  private Note inLineage(Note found, String lineage) {
    if (found.lineage.equals(lineage)) {
      return found;
    }
    Dates lost =
        Dates.upTo(storedHorizonMillis + UNNOTED_MILLIS)
            .with(found.lost.after(storedHorizonMillis))
            .with(found.noted.after(storedHorizonMillis));
    return new Note(lineage, Dates.NONE, lost);
  }

  /** Returns a claim whose owner will look up every id that may have been lost. */
  Store.Claim shown(Store.Claim claim) {
    long millis = note.lost.latestMillis();
    return millis <= claim.horizonMillis()
        ? claim
        : new Store.Claim(claim.row(), claim.epoch(), millis);
  }

  /** The same for a reading, since a write can carry its own claim. */
  Store.Reading shown(Store.Reading reading) {
    long millis = note.lost.latestMillis();
    return millis <= reading.horizonMillis()
        ? reading
        : new Store.Reading(
            reading.row(), reading.waitNanos(), millis, reading.owner(), reading.epoch());
  }

  /** Whether the id's receipt may have been lost in a restore. */
  boolean mayBeLost(RequestId id) {
    return note.lost.has(id);
  }

  /** Returns a look-up whose horizon has passed the id, if its receipt may have been lost. */
  Store.Lookup shown(Store.Lookup lookup, RequestId id) {
    return id.issuedAtMillis() > lookup.horizonMillis() && mayBeLost(id)
        ? new Store.Lookup(lookup.receipt(), id.issuedAtMillis())
        : lookup;
  }
}
