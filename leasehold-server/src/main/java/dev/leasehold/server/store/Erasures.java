package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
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

  /** The search for what the first few marks hide, which may take many steps. */
  private static final class Round {
    private final List<ErasedSearch> searches;
    private final RangeMap map;
    private final int shard;

    /**
     * Null until the first step, which sees the records as they were when the searches were made.
     */
    private @Nullable Queue<Entry> marks;

    /** The last record of the first mark that an earlier step has erased. */
    private byte[] after = {};

    Round(ShardState state) {
      this.searches = state.keepers.stream().map(Keeper::searchErased).toList();
      this.map = state.holdings.map();
      this.shard = state.holdings.group();
    }

    Scrub nextStep(Storage.Cursor cursor) {
      if (marks == null) {
        marks = new ArrayDeque<>(marks(cursor, key -> map.groupOf(key) == shard));
      }
      Scrub step = new Scrub(map.version(), new ArrayList<>(), new ArrayList<>());
      while (!marks.isEmpty() && addHidden(cursor, marks.element(), step.records)) {
        step.marks.add(marks.remove());
        after = new byte[0];
      }
      return step;
    }

    /** Returns whether the step had room for all that a mark hides. */
    private boolean addHidden(Storage.Cursor cursor, Entry mark, List<byte[]> records) {
      Key key = Records.keyOf(mark.key());
      int before = records.size();
      for (ErasedSearch search : searches) {
        if (!search.add(cursor, key, Records.numberIn(mark.value()), after, records)) {
          after = records.size() > before ? records.get(records.size() - 1) : after;
          return false;
        }
      }
      return true;
    }

    boolean isUnfinished() {
      return marks != null && !marks.isEmpty();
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

  private void scrub(Leading leading, @Nullable Round unfinished) {
    scrubbing =
        !leading.proposals.isFull() && !state.storage.congested() && !state.holdings.isSealed();
    mayHaveCome = !scrubbing;
    if (scrubbing) {
      Round round = unfinished == null ? new Round(state) : unfinished;
      Tasks.then(
          state.storage.read(round::nextStep), leading.env, step -> propose(leading, round, step));
    }
  }

  private void propose(Leading leading, Round round, Scrub step) {
    if (!leading.isCurrent.getAsBoolean()) {
      return;
    }
    if (step.records.isEmpty() && step.marks.isEmpty() && !round.isUnfinished()) {
      scrubbing = false;
    } else {
      leading.proposals.propose(
          step,
          outcome -> scrub(leading, outcome.accepted() && round.isUnfinished() ? round : null));
    }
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
