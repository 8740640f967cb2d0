package dev.leasehold.internal.feed;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.FeedQuery;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets all of a member's subscriptions take turns at each shard, so that few bytes are on their way
 * from it. A read may wait for its turn for as long as its worker goes on asking. It runs on the
 * engine's thread.
 */
public final class PageReads {
  private static final int MOST_BYTES_OUT = 4 * FeedQuery.PAGE_BYTES;
  private static final int MOST_READS_OUT = 16;

  /** For how long a lane goes by a large page, and after how long an answer is slow. */
  private static final long RECENT_NANOS = Timing.SECOND_NANOS;

  /** A read that is out for this long holds up no other. It may be one that the store fails on. */
  private static final long STUCK_NANOS = 6 * FeedCalls.PATIENCE_NANOS;

  /** One that is out for this long is made anew, in case the store has lost it. */
  private static final long LOST_NANOS = 4 * STUCK_NANOS;

  private static final long UNWANTED_NANOS = 2 * FeedCalls.PATIENCE_NANOS;

  private final Clock clock;
  private final BiFunction<FeedQuery, Consumer<FeedQuery.Page>, Call> store;
  private final Map<PageRead, Turn> turns = new LinkedHashMap<>();

  /** Ranges that keep up have their own lane, so that they wait behind no backlog. */
  private record LaneName(int shard, boolean isBehind) {}

  private final Map<LaneName, Lane> lanes = new HashMap<>();
  private long nextSweepNanos = Long.MIN_VALUE;

  public PageReads(Clock clock, BiFunction<FeedQuery, Consumer<FeedQuery.Page>, Call> store) {
    this.clock = clock;
    this.store = store;
  }

  /** Takes a read, or hears that it is still wanted. Its reply runs on {@code thread}. */
  public void ask(PageRead read, int shard, Executor thread) {
    long nowNanos = clock.nanos();
    Lane lane = lanes.computeIfAbsent(new LaneName(shard, read.isBehind), Lane::new);
    Turn turn = turns.get(read);
    if (turn != null && !turn.lane.equals(lane)) {
      turn.end();
      turn.lane.startSome();
      turn = null;
    }
    if (turn == null) {
      turn = new Turn(read, lane, thread);
      turns.put(read, turn);
      lane.waiting.add(turn);
    }
    turn.wantedNanos = nowNanos;
    if (nowNanos >= nextSweepNanos) {
      sweep(nowNanos);
    }
    lane.startSome();
  }

  private void sweep(long nowNanos) {
    nextSweepNanos = nowNanos + RECENT_NANOS;
    List<Turn> all = List.copyOf(turns.values());
    for (Turn turn : all) {
      long outNanos = turn.call == null ? 0 : nowNanos - turn.sentNanos;
      if (nowNanos - turn.wantedNanos > UNWANTED_NANOS || outNanos > LOST_NANOS) {
        turn.end();
      } else if (outNanos > STUCK_NANOS) {
        turn.lane.out.remove(turn);
      }
    }
    all.forEach(turn -> turn.lane.startSome());
  }

  private final class Turn {
    final PageRead read;
    final Lane lane;
    final Executor thread;
    long wantedNanos;
    long sentNanos;
    @Nullable Call call;

    Turn(PageRead read, Lane lane, Executor thread) {
      this.read = read;
      this.lane = lane;
      this.thread = thread;
    }

    void start() {
      lane.waiting.remove(this);
      lane.out.add(this);
      sentNanos = clock.nanos();
      call = store.apply(read.query, this::heard);
    }

    private void heard(FeedQuery.Page page) {
      call = null;
      end();
      thread.execute(() -> read.reply.accept(page));
      lane.learn(RangeReader.bytesOf(page.entries()), clock.nanos() - sentNanos);
      lane.startSome();
    }

    void end() {
      turns.remove(read);
      lane.waiting.remove(this);
      lane.out.remove(this);
      if (call != null) {
        call.cancel();
      }
    }
  }

  private final class Lane {
    final Set<Turn> waiting = new LinkedHashSet<>();
    final Set<Turn> out = new LinkedHashSet<>();
    private final long leastBytes;
    private long likelyBytes;
    private long likelyUntilNanos = Long.MIN_VALUE;
    private long width = 1;

    Lane(LaneName name) {
      leastBytes = name.isBehind ? FeedQuery.PAGE_BYTES : MOST_BYTES_OUT / MOST_READS_OUT;
    }

    void learn(long bytes, long tookNanos) {
      long nowNanos = clock.nanos();
      if (bytes >= likelyBytes || nowNanos > likelyUntilNanos) {
        likelyBytes = Math.max(bytes, leastBytes);
        likelyUntilNanos = nowNanos + RECENT_NANOS;
      }
      long wanted = tookNanos > RECENT_NANOS ? width / 2 : width + 1;
      width = Math.max(1, Math.min(wanted, MOST_BYTES_OUT / likelyBytes));
    }

    void startSome() {
      while (out.size() < width && !waiting.isEmpty()) {
        waiting.iterator().next().start();
      }
    }
  }
}
