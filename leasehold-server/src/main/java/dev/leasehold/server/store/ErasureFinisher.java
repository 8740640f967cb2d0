package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.shard.HistoryMessages.EraseArguments;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link OwedErasures}. The caller of an {@code erase} has every shard remove the key's
 * arguments, but it may give up or die first. So the key's shard asks them all too, and forgets the
 * erasure only when all have answered.
 */
final class ErasureFinisher implements Keeper {
  private static final int MOST_AT_ONCE = 64;

  private final ShardState state;

  /** Whether all replicas file these records. It changes at one place in the log. */
  BooleanSupplier isOn = () -> false;

  /** Whether a record may have come since a leader here last looked. It is not replicated. */
  private boolean mayHaveCome = true;

  private boolean isWorking;

  /**
   * Deletes each record that still has this value. It does nothing if keys have moved since they
   * were read, or are about to.
   */
  @Tag(620)
  record Finished(long mapVersion, List<Entry> owed) implements Message {}

  ErasureFinisher(ShardState state) {
    this.state = state;
  }

  @Override
  public void write(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      if (write.erases() && state.summary.history.inUse() && isOn.getAsBoolean()) {
        long life = lifeOf(write.row());
        if (life > 0) {
          state.storage.put(OwedErasures.of(write.key()), Records.numberValue(life - 1));
          mayHaveCome = true;
        }
      }
    }
  }

  private static long lifeOf(Row row) {
    try {
      return Ledger.lifeOf(row);
    } catch (MalformedException | IndexOutOfBoundsException notAMembers) {
      // A store takes any bytes for a ledger.
      return 0;
    }
  }

  @Override
  public @Nullable Outcome apply(Message step) {
    if (!(step instanceof Finished finished)) {
      return null;
    } else if (finished.mapVersion != state.holdings.map().version() || state.holdings.isSealed()) {
      return Outcome.REFUSED;
    }
    for (Entry owed : finished.owed) {
      if (Arrays.equals(state.storage.get(owed.key()), owed.value())) {
        state.storage.delete(owed.key());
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
    mayHaveCome = true;
    isWorking = false;
    leading.onChores(
        () -> {
          if (!isWorking && mayHaveCome && state.summary.hasErased && mayWork(leading)) {
            isWorking = true;
            mayHaveCome = false;
            new Round(leading).start();
          }
        });
  }

  /**
   * A move or a restore can bring records here while a replica cannot yet apply {@link Finished}.
   */
  private boolean mayWork(Leading leading) {
    return isOn.getAsBoolean()
        && state.summary.history.inUse()
        && !state.summary.loading
        && !state.holdings.isSealed()
        && !leading.proposals.isFull();
  }

  /** Finishes the first erasures that are owed. */
  private final class Round {
    private final Leading leading;
    private final RangeMap map = state.holdings.map();
    private final int shard = state.holdings.group();
    private int unanswered;
    private boolean isWhole = true;

    Round(Leading leading) {
      this.leading = leading;
    }

    void start() {
      Tasks.then(state.storage.read(this::firstOwed), leading.env, this::askAll);
    }

    private List<Entry> firstOwed(Storage.Cursor cursor) {
      List<Entry> owed = new ArrayList<>();
      cursor.seekIn(OwedErasures.START, OwedErasures.START);
      for (byte[] key = cursor.keyIn(OwedErasures.START);
          key != null && owed.size() < MOST_AT_ONCE;
          key = cursor.nextIn(OwedErasures.START)) {
        if (map.groupOf(Records.keyOf(key)) == shard) {
          owed.add(new Entry(key, cursor.value()));
        }
      }
      return owed;
    }

    private void askAll(List<Entry> owed) {
      if (!leading.isCurrent.getAsBoolean()) {
        return;
      }
      List<Integer> shards = map.owners(0, RangeMap.SPACE);
      unanswered = owed.size() * shards.size();
      isWorking = unanswered > 0;
      for (Entry each : owed) {
        Message request =
            new EraseArguments(Records.keyOf(each.key()), Records.numberIn(each.value()), map);
        shards.forEach(
            other -> leading.shards.apply(other).call(request, said -> heard(said, owed)));
      }
    }

    /** A shard whose keys have changed answers with its map, and a later round asks again. */
    private void heard(Message answer, List<Entry> owed) {
      isWhole &= answer instanceof Verdict verdict && verdict.accepted();
      if (--unanswered > 0 || !leading.isCurrent.getAsBoolean()) {
        return;
      } else if (isWhole) {
        leading.proposals.propose(new Finished(map.version(), owed), outcome -> end());
      } else {
        end();
      }
    }

    private void end() {
      isWorking = false;
      mayHaveCome = true;
    }
  }
}
