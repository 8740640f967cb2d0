package dev.leasehold.server.store;

import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.Steps.Decide;
import dev.leasehold.server.store.Steps.Stage;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads what the next steps and reads will use into the processor's cache, all at once. One at a
 * time, they would spend most of their time waiting for memory. It changes no state, so a wrong
 * guess costs only time.
 */
final class Lookahead {
  /** What so many keys use stays in the cache until their turn comes. */
  static final int MOST_KEYS = 128;

  private final ShardState state;
  private final List<byte[]> heads = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();
  private final List<byte[]> records = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private int loaded;

  Lookahead(ShardState state) {
    this.state = state;
  }

  /** Applies the items of a log entry in order. */
  <T> void forEach(List<T> items, Function<T, Message> stepOf, Consumer<T> apply) {
    inBatches(items, item -> expect(stepOf.apply(item)), apply);
  }

  /** The same for work that reads only the heads of commits. */
  <T> void withHeads(List<T> items, Function<T, Commit> commitOf, Consumer<T> work) {
    inBatches(items, item -> expectHeads(commitOf.apply(item)), work);
  }

  private <T> void inBatches(List<T> items, Consumer<T> expect, Consumer<T> work) {
    for (int next = 0, end = 0; next < items.size(); ) {
      while (end < items.size() && heads.size() < MOST_KEYS) {
        expect.accept(items.get(end++));
      }
      load();
      while (next < end) {
        work.accept(items.get(next++));
      }
    }
  }

  /** Notes a row that will be read after the next {@link #load}. */
  void expectRead(Key key) {
    if (heads.size() < MOST_KEYS) {
      byte[] claimKey = expectHead(key);
      records.add(Records.rowKey(claimKey));
      records.add(Records.patchKey(claimKey));
    }
  }

  void load() {
    if (!heads.isEmpty()) {
      loaded = state.heads.touch(heads) + state.storage.touch(records);
      // A large entry's commits were decoded so long ago that they have left the cache too.
      commits.forEach(commit -> loaded += (int) commit.bytes());
      commits.clear();
      heads.clear();
      records.clear();
    }
  }

  private void expect(Message step) {
    if (step instanceof CommitWrites commit) {
      expectWrites(commit.commit());
    } else if (step instanceof ClaimKey claim) {
      records.add(expectHead(claim.key()));
    } else if (step instanceof Prepare prepare) {
      expectHeads(prepare.part());
    } else if (step instanceof Stage stage) {
      expectHeads(stage.part());
    } else if (step instanceof Decide decide) {
      expectWrites(decide.part());
    } else if (step instanceof Finish finish) {
      expectWrites(state.summary.prepared.get(finish.attempt()));
    }
  }

  private void expectHeads(Commit commit) {
    commit.writes().forEach(write -> expectHead(write.key()));
  }

  private void expectWrites(@Nullable Commit commit) {
    if (commit != null) {
      commits.add(commit);
      for (Commit.Write write : commit.writes()) {
        byte[] claimKey = expectHead(write.key());
        records.add(write.isPatch() ? Records.patchKey(claimKey) : Records.rowKey(claimKey));
      }
    }
  }

  private byte[] expectHead(Key key) {
    byte[] claimKey = Records.claimKey(key);
    heads.add(claimKey);
    return claimKey;
  }
}
