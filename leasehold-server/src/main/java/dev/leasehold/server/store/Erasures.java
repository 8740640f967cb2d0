package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link ErasureMarks}. They are a queue of work that moves with its keys: a leader has
 * each keeper find what a mark hides, logs steps that erase that, and then deletes the mark.
 */
final class Erasures implements Keeper {
  /** The most records that one step deletes. */
  static final int MOST_DELETED = 2000;

  private static final int MOST_MARKS = 16;

  private final ShardState state;

  /** Whether a mark may have come since a leader here last looked. It is not replicated. */
  private boolean mayHaveCome = true;

  private boolean scrubbing;

  /**
   * Erases records that marks hide, and then deletes the marks that hide no more. It does nothing
   * if keys have moved since they were looked up, or are about to.
   *
   * @param marks each is deleted only if it still has this value
   */
  @Tag(200)
  record Scrub(long mapVersion, List<byte[]> records, List<Entry> marks) implements Message {}

  /** A step, and the mark whose records did not all fit into it. */
  private record Found(Scrub step, @Nullable Entry unfinished) {
    /** Returns where the search for a mark's records goes on. */
    byte[] after(Entry mark) {
      return unfinished != null
              && Arrays.equals(mark.key(), unfinished.key())
              && Arrays.equals(mark.value(), unfinished.value())
          ? step.records.get(step.records.size() - 1)
          : new byte[0];
    }
  }

  Erasures(ShardState state) {
    this.state = state;
  }

  /** Whether a leader may still have marks that hide records. */
  boolean mayHaveMarks() {
    return state.summary.hasErased && (scrubbing || mayHaveCome);
  }

  @Override
  public void write(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      state.summary.hasErased |= write.erases();
      if (write.erases() && state.keepers.stream().anyMatch(k -> k.mayHold(write.key().table()))) {
        state.storage.put(ErasureMarks.of(write.key()), Records.numberValue(write.row().version()));
        mayHaveCome = true;
      }
    }
  }

  @Override
  public @Nullable Outcome apply(Message step) {
    if (!(step instanceof Scrub scrub)) {
      return null;
    } else if (scrub.mapVersion != state.holdings.map().version() || state.holdings.isSealed()) {
      return Outcome.REFUSED;
    }
    scrub.records.forEach(state.keepers::erase);
    for (Entry mark : scrub.marks) {
      if (Arrays.equals(state.storage.get(mark.key()), mark.value())) {
        state.storage.delete(mark.key());
      }
    }
    return Outcome.ACCEPTED;
  }

  @Override
  public void take(Entry record, Storage storage) {
    storage.put(record.key(), record.value());
    state.summary.hasErased = true;
  }

  @Override
  public void adopted() {
    mayHaveCome = true;
  }

  @Override
  public void lead(Leading leading) {
    // This replica may have led before, and lost the step that was to erase what it had found.
    mayHaveCome = true;
    scrubbing = false;
    leading.onChores(
        () -> {
          if (!scrubbing && mayHaveCome && state.summary.hasErased && !state.summary.loading) {
            scrub(leading, null);
          }
        });
  }

  private void scrub(Leading leading, @Nullable Found last) {
    scrubbing =
        !leading.proposals.isFull() && !state.storage.congested() && !state.holdings.isSealed();
    mayHaveCome = !scrubbing;
    if (scrubbing) {
      List<ErasedSearch> searches = state.keepers.stream().map(Keeper::searchErased).toList();
      RangeMap map = state.holdings.map();
      int shard = state.holdings.group();
      Tasks.then(
          state.storage.read(cursor -> search(cursor, searches, map, shard, last)),
          leading.env,
          found -> propose(leading, found));
    }
  }

  private void propose(Leading leading, Found found) {
    if (!leading.isCurrent.getAsBoolean()) {
      return;
    }
    if (found.step.records.isEmpty() && found.step.marks.isEmpty()) {
      scrubbing = false;
    } else {
      leading.proposals.propose(
          found.step, outcome -> scrub(leading, outcome.accepted() ? found : null));
    }
  }

  private static Found search(
      Storage.Cursor cursor,
      List<ErasedSearch> searches,
      RangeMap map,
      int shard,
      @Nullable Found last) {
    Scrub step = new Scrub(map.version(), new ArrayList<>(), new ArrayList<>());
    for (Entry mark : marks(cursor, key -> map.groupOf(key) == shard)) {
      Key key = Records.keyOf(mark.key());
      byte[] after = last == null ? new byte[0] : last.after(mark);
      int before = step.records.size();
      for (ErasedSearch search : searches) {
        if (!search.add(cursor, key, Records.numberIn(mark.value()), after, step.records)) {
          return new Found(step, step.records.size() > before ? mark : null);
        }
      }
      step.marks.add(mark);
    }
    return new Found(step, null);
  }

  private static List<Entry> marks(Storage.Cursor cursor, Predicate<Key> own) {
    List<Entry> marks = new ArrayList<>();
    cursor.seek(ErasureMarks.START);
    for (byte[] key = cursor.keyIn(ErasureMarks.START);
        key != null && marks.size() < MOST_MARKS;
        key = cursor.nextIn(ErasureMarks.START)) {
      if (own.test(Records.keyOf(key))) {
        marks.add(new Entry(key, cursor.value()));
      }
    }
    return marks;
  }
}
