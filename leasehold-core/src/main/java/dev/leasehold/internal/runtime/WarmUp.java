package dev.leasehold.internal.runtime;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Security;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.TableNames;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;

/**
 * Has a new JVM load and compile a member's code before the first real call. Otherwise it does so
 * in the second in which its users arrive, and they wait. Two throwaway members call each other
 * over loopback, with {@link StubServers} for their servers, so the real cluster sees none of it.
 *
 * <p>One of them is then killed, and the other takes its keys. Without that the JVM would load and
 * compile the code of a failure when a real member dies, and throw away what it had compiled.
 */
final class WarmUp {
  private static final Logger LOG = Logs.of(WarmUp.class);
  private static final AtomicBoolean HELD = new AtomicBoolean();
  private static final String TABLE = TableNames.WARM_UP;

  /** The JVM compiles a method after 200 to 300 calls. */
  private static final int KEYS = 400;

  private static final int KEYS_AT_ONCE = 16;

  /** It optimizes one after 5,000. */
  private static final int DRILLED_KEYS = 2000;

  /** How long the victim's lease outlasts it: for calls to begin their wait, or to grow late. */
  private static final long BRIEF_LOSS_NANOS = 120 * Timing.MILLISECOND_NANOS;

  private static final long LONG_LOSS_NANOS = 1500 * Timing.MILLISECOND_NANOS;

  /** A machine that is short of CPU takes longest, and needs it most. */
  private static final long LONGEST_NANOS = 10 * Timing.SECOND_NANOS;

  /** A starved JVM takes seconds over its first call. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** One orphan in this many also gets a write that cannot wait for the lease. */
  private static final int IMPATIENT_SHARE = 8;

  private static final Duration IMPATIENT_TIMEOUT = Duration.ofMillis(100);

  private static final Command<String, String, String> SET =
      new Command<>(
          "set",
          1,
          Codecs.string(),
          Codecs.string(),
          (cell, value) -> {
            cell.set(value);
            return value;
          });

  private static final Transfer<String, String, String, String> SET_BOTH =
      new Transfer<>(
          "set-both",
          1,
          Codecs.string(),
          Codecs.string(),
          (from, to, value) -> {
            from.set(value);
            to.set(value);
            return value;
          });

  private final Leasehold survivor;
  private final Table<String> table;
  private final AsyncTable<String> first;
  private final AsyncTable<String> second;

  private final long untilNanos;
  private final AtomicInteger keys = new AtomicInteger();

  private WarmUp(Leasehold survivor, Leasehold victim) {
    this.survivor = survivor;
    table = survivor.table(TABLE, Codecs.string());
    first = table.async();
    second = victim.table(TABLE, Codecs.string()).async();
    untilNanos = Clock.SYSTEM.nanos() + LONGEST_NANOS;
  }

  /** Warms up, unless this JVM has. Its links are protected as the real member's are. */
  static void once(Security security) {
    if (HELD.getAndSet(true)) {
      return;
    }
    try {
      run(security);
    } catch (RuntimeException e) {
      LOG.info("This member's first calls may be slow, since it could not warm up", e);
    }
  }

  /** Returns how many keys were played through. */
  static int run(Security security) {
    return stage(security, BRIEF_LOSS_NANOS, WarmUp::playAllKeys);
  }

  /** Plays only the loss, with more keys and longer waits. Returns how many were lost. */
  static int drill(Security security) {
    return stage(security, LONG_LOSS_NANOS, WarmUp::giveKeysToVictim);
  }

  private static int stage(Security security, long lossNanos, Consumer<WarmUp> beforeLoss) {
    String clusterId = UUID.randomUUID().toString();
    try (Node servers =
        Node.bind(
            new NodeSettings("leasehold-warm-up", Engine.READER)
                .listen(new Address("127.0.0.1", 0))
                .security(security)
                .clusterId(clusterId)
                .admitNewcomers())) {
      servers.start(new StubServers(servers.env(), clusterId, lossNanos));
      try (Leasehold survivor = member(servers, security, Hooks.NONE)) {
        CompletableFuture<MemberProcess> process = new CompletableFuture<>();
        Leasehold victim = member(servers, security, whenStarted(process));
        WarmUp warmUp;
        try {
          warmUp = new WarmUp(survivor, victim);
          beforeLoss.accept(warmUp);
        } finally {
          process.join().abort();
        }
        warmUp.takeOrphans(lossNanos / 2);
        return warmUp.keys.get();
      }
    }
  }

  private static Hooks whenStarted(CompletableFuture<MemberProcess> started) {
    return new Hooks() {
      @Override
      public void started(MemberProcess process) {
        started.complete(process);
      }
    };
  }

  private static Leasehold member(Node servers, Security security, Hooks hooks) {
    return Leasehold.builder()
        .coordinators(servers.env().self().toString())
        .security(security)
        .register(SET, SET_BOTH)
        .timeout(TIMEOUT)
        .startTimeout(TIMEOUT)
        .maxMemoryBytes(32 << 20)
        .hooks(hooks)
        .start();
  }

  private static String played(int number) {
    return "played-" + number;
  }

  /** Names a key that only the victim uses, so that the survivor has no hint for it. */
  private static String unseen(int number) {
    return "unseen-" + number;
  }

  private static String orphan(int number) {
    return number % 2 == 0 ? played(number) : unseen(number);
  }

  private void playAllKeys() {
    Stream.generate(this::playKeys).limit(KEYS_AT_ONCE).toList().forEach(CompletableFuture::join);
  }

  private void giveKeysToVictim() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    while (keys.get() < DRILLED_KEYS) {
      int number = keys.incrementAndGet();
      String key = orphan(number);
      AsyncTable<String> writer = number % KEYS_AT_ONCE == 0 ? first : second;
      calls.add(second.prefer(key).thenCompose(taken -> writer.apply(key, SET, key)));
    }
    calls.forEach(CompletableFuture::join);
  }

  /**
   * Reads a key, takes it, uses it at its owner and from elsewhere, moves it, and goes on to the
   * next.
   */
  private CompletableFuture<Void> playKeys() {
    int number = keys.incrementAndGet();
    String key = played(number);
    String other = unseen(number);
    return first
        .get(key)
        .thenCompose(absent -> first.apply(key, SET, key, RequestId.of(number, Instant.now())))
        .thenCompose(written -> CompletableFuture.allOf(first.prefer(key), second.prefer(other)))
        .thenCompose(taken -> second.update(key, value -> key))
        .thenCompose(
            found ->
                CompletableFuture.allOf(
                    first.get(key),
                    second.get(key),
                    first.apply(key, SET, key),
                    second.apply(key, SET, key)))
        .thenCompose(written -> second.prefer(key))
        .thenCompose(
            moved ->
                survivor.transactAsync(SET_BOTH, table.key(key), table.key("new-" + number), key))
        .thenCompose(
            traded ->
                number < KEYS && Clock.SYSTEM.nanos() < untilNanos
                    ? playKeys()
                    : CompletableFuture.completedFuture(null));
  }

  /** Reads and writes all keys of the dead member at once, as its users do when they reconnect. */
  private void takeOrphans(long withinNanos) {
    AsyncTable<String> impatient = table.withTimeout(IMPATIENT_TIMEOUT).async();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int number = 1; number <= keys.get(); number++) {
      String key = orphan(number);
      if (number % IMPATIENT_SHARE == 0) {
        calls.add(impatient.apply(key, SET, key).exceptionally(timedOut -> key));
      }
      if (number % KEYS_AT_ONCE == 0) {
        calls.add(first.apply(played(2), SET, key, RequestId.of(key, Instant.now())));
        LockSupport.parkNanos(withinNanos * KEYS_AT_ONCE / keys.get());
      }
      calls.add(first.get(key));
      calls.add(first.apply(key, SET, key));
    }
    calls.forEach(CompletableFuture::join);
  }
}
