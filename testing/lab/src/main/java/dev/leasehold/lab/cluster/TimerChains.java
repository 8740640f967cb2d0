package dev.leasehold.lab.cluster;

import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Timers that run beside a run's load and faults. Each chain's key has one timer at a time, which
 * sets the next and sends a payment to the chain's purse. So the values alone show whether any was
 * dropped, early or repeated.
 */
public final class TimerChains {
  /** The option with which a member's JVM takes part. */
  public static final String JVM_OPTION = "-Dlab.timers=true";

  private static final int CHAINS = 1000;
  private static final Duration GAP = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String CHAIN_TABLE = "chain";
  private static final String PURSE_TABLE = "purse";

  /** {@code wrong} counts the ticks that came early or out of turn. */
  record Chain(long ticks, long dueMillis, long mostLateMillis, long wrong, Stage stage) {}

  enum Stage {
    RUNNING,
    STOPPING,
    ENDED
  }

  private static final Codec<Chain> CHAIN_CODEC =
      new Codec<>() {
        @Override
        public byte[] encode(Chain chain) {
          return ByteBuffer.allocate(4 * Long.BYTES + 1)
              .putLong(chain.ticks)
              .putLong(chain.dueMillis)
              .putLong(chain.mostLateMillis)
              .putLong(chain.wrong)
              .put((byte) chain.stage.ordinal())
              .array();
        }

        @Override
        public Chain decode(byte[] bytes) {
          ByteBuffer in = ByteBuffer.wrap(bytes);
          return new Chain(
              in.getLong(), in.getLong(), in.getLong(), in.getLong(), Stage.values()[in.get()]);
        }

        @Override
        public String kind() {
          return "own";
        }
      };

  private static final Command<Long, Long, Void> PAY =
      command(
          "chain-pay",
          (purse, gold) -> purse.set(Objects.requireNonNullElse(purse.get(), 0L) + gold));

  private static final Command<Chain, Long, Void> TICK = command("chain-tick", TimerChains::tick);

  private static final Command<Chain, Long, Void> START =
      command(
          "chain-start",
          (cell, delayMillis) -> {
            Instant due = cell.now().plusMillis(delayMillis);
            cell.set(new Chain(0, due.toEpochMilli(), 0, 0, Stage.RUNNING));
            cell.schedule("tick", due, TICK, 1L);
          });

  /** What the chains show. {@code broken} describes each that is not as it should be. */
  public record Findings(long ticks, long mostLateMillis, List<String> broken) {
    public String report() {
      return String.format(
          Locale.ROOT,
          "Timers: %,d ran and sent a command each, at most %,d ms late. %d of %d chains are broken%s",
          ticks,
          mostLateMillis,
          broken.size(),
          CHAINS,
          broken.isEmpty() ? "." : ", such as " + broken.get(0));
    }
  }

  private TimerChains() {}

  /** Starts a member, which has the chains' commands and tables if its JVM has the option. */
  static Leasehold startMember(LeaseholdBuilder builder) {
    return Boolean.getBoolean("lab.timers") ? takingPart(builder) : builder.start();
  }

  private static Leasehold takingPart(LeaseholdBuilder builder) {
    Leasehold member = builder.register(TICK, PAY).start();
    var unused = List.of(chains(member), purses(member));
    return member;
  }

  /** Sets each chain's first timer, through a member that then leaves. */
  public static void start(Access access) {
    try (Leasehold member = LeaseholdConnector.builder(access).timeout(PATIENCE).start()) {
      forEachChain(i -> chains(member).async().apply(keyOf(i), START, GAP.toMillis() * i / CHAINS));
    }
  }

  /** Lets each chain's waiting timer be its last, and checks what all have done. */
  public static Findings finish(Access access) {
    try (Leasehold member = takingPart(LeaseholdConnector.builder(access).timeout(PATIENCE))) {
      forEachChain(i -> chains(member).async().update(keyOf(i), TimerChains::stopping));
      Instant deadline = Instant.now().plus(PATIENCE);
      Findings findings = read(member);
      while ((hasTimers(member.timers()) || !findings.broken.isEmpty())
          && Instant.now().isBefore(deadline)) {
        LockSupport.parkNanos(GAP.toNanos());
        findings = read(member);
      }
      return read(member);
    }
  }

  private static boolean hasTimers(Timers timers) {
    return Stream.of(timers.failing(null, 1), timers.waiting(null, 1))
        .anyMatch(page -> page.next() != null || !page.items().isEmpty());
  }

  private static Findings read(Leasehold member) {
    List<String> keys = IntStream.range(0, CHAINS).mapToObj(TimerChains::keyOf).toList();
    Map<String, Chain> chains = chains(member).getAll(keys);
    Map<String, Long> purses = purses(member).getAll(keys);
    List<String> broken = new ArrayList<>();
    for (String key : keys) {
      Chain chain = chains.get(key);
      long paid = purses.getOrDefault(key, 0L);
      if (chain == null
          || chain.stage != Stage.ENDED
          || chain.wrong > 0
          || paid != LongStream.rangeClosed(1, chain.ticks).map(TimerChains::payment).sum()) {
        broken.add(key + ": " + chain + ", with " + paid + " in its purse");
      }
    }
    return new Findings(
        chains.values().stream().mapToLong(Chain::ticks).sum(),
        chains.values().stream().mapToLong(Chain::mostLateMillis).max().orElse(0),
        broken);
  }

  private static void tick(Cell<Chain> cell, long number) {
    Chain chain = Objects.requireNonNull(cell.get());
    // All processes of such a run share one machine's clock.
    long lateMillis = System.currentTimeMillis() - chain.dueMillis;
    boolean wrong = lateMillis < 0 || number != chain.ticks + 1;
    Instant next = cell.now().plus(GAP);
    if (chain.stage == Stage.RUNNING) {
      cell.schedule("tick", next, TICK, number + 1);
    }
    cell.send(PURSE_TABLE, cell.key(), PAY, payment(number));
    cell.set(
        new Chain(
            chain.ticks + 1,
            next.toEpochMilli(),
            Math.max(chain.mostLateMillis, lateMillis),
            chain.wrong + (wrong ? 1 : 0),
            chain.stage == Stage.RUNNING ? Stage.RUNNING : Stage.ENDED));
  }

  /** Payments differ at random, so that no repeated one makes up for one that is lost. */
  private static long payment(long tick) {
    return new SplittableRandom(tick).nextLong(1, 1L << 32);
  }

  private static Chain stopping(Chain chain) {
    return new Chain(
        chain.ticks, chain.dueMillis, chain.mostLateMillis, chain.wrong, Stage.STOPPING);
  }

  /** The lab's records of owners and epochs pass over keys whose numbers are beyond the load's. */
  private static String keyOf(int chain) {
    return Integer.toString(Integer.MAX_VALUE - chain);
  }

  private static void forEachChain(IntFunction<CompletableFuture<?>> call) {
    IntStream.range(0, CHAINS).mapToObj(call).toList().forEach(CompletableFuture::join);
  }

  private static Table<Chain> chains(Leasehold member) {
    return member.table(CHAIN_TABLE, CHAIN_CODEC);
  }

  private static Table<Long> purses(Leasehold member) {
    return member.table(PURSE_TABLE, Codecs.int64());
  }

  @SuppressWarnings("NullAway") // A command with no result returns null.
  private static <V> Command<V, Long, Void> command(String name, BiConsumer<Cell<V>, Long> body) {
    return new Command<>(
        name,
        1,
        Codecs.int64(),
        Codecs.none(),
        (cell, argument) -> {
          body.accept(cell, argument);
          return null;
        });
  }
}
