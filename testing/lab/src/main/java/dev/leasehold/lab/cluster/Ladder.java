package dev.leasehold.lab.cluster;

import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.internal.api.IndexAudit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Queries and a ranking that are checked beside a run's load and faults. Players only ever climb,
 * two in each transaction. So a player's last acknowledged step and last attempted one bound what
 * any answer may show.
 */
public final class Ladder implements AutoCloseable {
  private static final int PLAYERS = 400;
  private static final int LEAGUES = 8;
  private static final int CLIMBERS = 8;
  private static final Duration GAP = Duration.ofMillis(4);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  record Player(int league, long step) {}

  @SuppressWarnings("NullAway") // A transfer with no result returns null.
  private static final Transfer<Player, Player, Long, Void> CLIMB =
      new Transfer<>(
          "climb",
          1,
          Codecs.int64(),
          Codecs.none(),
          (one, other, step) -> {
            List.of(one, other)
                .forEach(
                    cell ->
                        cell.set(new Player(cell.get().league, Math.max(cell.get().step, step))));
            return null;
          });

  private final Leasehold member;
  private final Table<Player> players;
  private final Index<Player> byStep;
  private final Ranking board;
  private final AtomicLongArray attempted = new AtomicLongArray(PLAYERS);
  private final AtomicLongArray acknowledged = new AtomicLongArray(PLAYERS);
  private final Queue<String> wrong = new ConcurrentLinkedQueue<>();
  private final LongAdder answers = new LongAdder();
  private final List<CompletableFuture<?>> loops = new ArrayList<>();
  private volatile boolean isOver;

  /** Fills a table of its own, indexes it, and starts. */
  public Ladder(Access access) {
    member = LeaseholdConnector.builder(access).start();
    players = member.table("ladder", Codecs.json(Player.class));
    Table<Player> patient = players.withTimeout(PATIENCE);
    IntStream.range(0, PLAYERS).forEach(i -> patient.put(keyOf(i), new Player(i % LEAGUES, 0)));
    patient.changes().keepFor(Duration.ofDays(1));
    patient.index("league", "step").create();
    byStep = players.index("league", "step");
    board = players.ranking("step");
    for (int i = 0; i < CLIMBERS; i++) {
      repeat(this::climb);
    }
    repeat(this::search);
    repeat(this::rank);
  }

  private void repeat(Runnable task) {
    loops.add(
        CompletableFuture.runAsync(
            () -> {
              while (!isOver) {
                try {
                  task.run();
                } catch (LeaseholdException | CompletionException amidFaults) {
                  LockSupport.parkNanos(GAP.toNanos());
                } catch (RuntimeException e) {
                  wrong.add("a call ended in " + e);
                }
                LockSupport.parkNanos(GAP.toNanos());
              }
            },
            loop -> new Thread(loop, "ladder").start()));
  }

  /**
   * A search that begins just after a transaction meets its parts while they are being finished.
   */
  private void climb() {
    int one = ThreadLocalRandom.current().nextInt(PLAYERS);
    int other = (one + ThreadLocalRandom.current().nextInt(1, PLAYERS)) % PLAYERS;
    long step = Math.max(attempted.get(one), attempted.get(other)) + 1;
    List.of(one, other).forEach(player -> attempted.accumulateAndGet(player, step, Math::max));
    member.transact(CLIMB, players.key(keyOf(one)), players.key(keyOf(other)), step);
    List.of(one, other).forEach(player -> acknowledged.accumulateAndGet(player, step, Math::max));
    search(other);
  }

  private void search() {
    search(ThreadLocalRandom.current().nextInt(PLAYERS));
  }

  private void search(int someone) {
    int league = someone % LEAGUES;
    long[] before = snapshot();
    long step = before[someone];
    Set<String> high = keysOf(byStep.where(league).atLeast(step));
    Set<String> low = keysOf(byStep.where(league).below(step).descending());
    for (int player = league; player < PLAYERS; player += LEAGUES) {
      String key = keyOf(player);
      boolean isHigh = high.remove(key);
      boolean isLow = low.remove(key);
      long most = attempted.get(player);
      // One who climbs meanwhile may pass the cursor of a descending query.
      boolean stoodStill = most == before[player];
      if ((before[player] >= step && (!isHigh || isLow))
          || (most < step && (isHigh || (stoodStill && !isLow)))) {
        wrong.add(
            "player %s, at %s to %s, is on the wrong side of %s"
                .formatted(player, before[player], attempted.get(player), step));
      }
    }
    if (!high.isEmpty() || !low.isEmpty()) {
      wrong.add("league " + league + " has the strangers " + high + low);
    }
    answers.increment();
  }

  private static Set<String> keysOf(Query<Player> query) {
    Set<String> keys = new HashSet<>();
    String after = null;
    do {
      Page<String> page = query.keys(after, 30);
      keys.addAll(page.items());
      after = page.next();
    } while (after != null);
    return keys;
  }

  private void rank() {
    long[] before = snapshot();
    board.catchUp().join();
    checkBoard(player -> new long[] {before[player], attempted.get(player)});
    answers.increment();
  }

  private void checkBoard(IntFunction<long[]> bounds) {
    List<Ranking.Place> places = board.top(PLAYERS + 1);
    long last = Long.MAX_VALUE;
    for (Ranking.Place place : places) {
      long score = place.score().longValueExact();
      long[] between = bounds.apply(Integer.MAX_VALUE - Integer.parseInt(place.key()));
      if (score < between[0] || score > between[1] || score > last || places.size() != PLAYERS) {
        wrong.add(
            "the ranking has %s of %s, not %s to %s"
                .formatted(place, places.size(), between[0], between[1]));
      }
      last = score;
    }
  }

  private long[] snapshot() {
    return IntStream.range(0, PLAYERS).mapToLong(acknowledged::get).toArray();
  }

  /**
   * Stops, and compares the index and the ranking with the table. Returns whether all was right.
   */
  public boolean finish() {
    isOver = true;
    loops.forEach(CompletableFuture::join);
    Table<Player> patient = players.withTimeout(PATIENCE);
    // A write that changes nothing settles any whose outcome is unknown.
    List<Player> last =
        IntStream.range(0, PLAYERS).mapToObj(i -> patient.update(keyOf(i), same -> same)).toList();
    board.catchUp().join();
    checkBoard(player -> new long[] {last.get(player).step, last.get(player).step});
    new IndexAudit(patient.index("league", "step"))
        .run()
        .forEach(key -> wrong.add("the entry of " + key));
    return wrong.isEmpty() && answers.sum() > 0;
  }

  public String report() {
    return String.format(
        Locale.ROOT,
        "Indexes: %,d searches and rankings were checked. %d things were wrong%s",
        answers.sum(),
        wrong.size(),
        wrong.isEmpty() ? "." : ", such as: " + wrong.peek());
  }

  /** The lab's records of owners and epochs pass over keys whose numbers are beyond the load's. */
  private static String keyOf(int player) {
    return Integer.toString(Integer.MAX_VALUE - player);
  }

  @Override
  public void close() {
    isOver = true;
    board.close();
    member.close();
  }
}
