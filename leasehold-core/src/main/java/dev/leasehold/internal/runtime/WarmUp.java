package dev.leasehold.internal.runtime;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Timing;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;

/**
 * Has a new JVM load and compile a member's code before the first real call. Otherwise it does so
 * in the second in which its users arrive, and they wait. Two throwaway members call each other
 * over loopback, with {@link StubServers} for their servers, so the real cluster sees none of it.
 */
final class WarmUp {
  private static final Logger LOG = Logs.of(WarmUp.class);
  private static final AtomicBoolean HELD = new AtomicBoolean();

  /** The JVM compiles a method after 200 to 300 calls. */
  private static final int KEYS = 400;

  private static final int KEYS_AT_ONCE = 16;

  /** A machine that is short of CPU takes longest, and needs it most. */
  private static final long LONGEST_NANOS = 10 * Timing.SECOND_NANOS;

  /** A starved JVM takes seconds over its first call. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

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

  private final AsyncTable<String> first;
  private final AsyncTable<String> second;

  private final long untilNanos;
  private final AtomicInteger keys = new AtomicInteger();

  private WarmUp(Leasehold first, Leasehold second) {
    this.first = first.table("leasehold.warm-up", Codecs.string()).async();
    this.second = second.table("leasehold.warm-up", Codecs.string()).async();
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
    String clusterId = UUID.randomUUID().toString();
    try (Node servers =
        Node.bind(
            new NodeSettings("leasehold-warm-up", Engine.READER)
                .listen(new Address("127.0.0.1", 0))
                .security(security)
                .clusterId(clusterId)
                .admitNewcomers())) {
      servers.start(new StubServers(servers.env(), clusterId));
      try (Leasehold first = member(servers, security);
          Leasehold second = member(servers, security)) {
        WarmUp warmUp = new WarmUp(first, second);
        Stream.generate(warmUp::playKeys)
            .limit(KEYS_AT_ONCE)
            .toList()
            .forEach(CompletableFuture::join);
        return warmUp.keys.get();
      }
    }
  }

  private static Leasehold member(Node servers, Security security) {
    return Leasehold.builder()
        .coordinators(servers.env().self().toString())
        .security(security)
        .register(SET)
        .timeout(TIMEOUT)
        .startTimeout(TIMEOUT)
        .maxMemoryBytes(1 << 20)
        .callbackExecutor(Runnable::run)
        .start();
  }

  /**
   * Reads a key, takes it, uses it at its owner and from elsewhere, moves it, and goes on to the
   * next.
   */
  private CompletableFuture<Void> playKeys() {
    int number = keys.incrementAndGet();
    String key = Integer.toString(number);
    return first
        .get(key)
        .thenCompose(absent -> first.apply(key, SET, key, RequestId.of(number, Instant.now())))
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
                number < KEYS && Clock.SYSTEM.nanos() < untilNanos
                    ? playKeys()
                    : CompletableFuture.completedFuture(null));
  }
}
