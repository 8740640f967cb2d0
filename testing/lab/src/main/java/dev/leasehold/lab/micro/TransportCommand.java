package dev.leasehold.lab.micro;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.wire.Message;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Measures two nodes of one process over loopback, with nothing above the transport. */
@CommandLine.Command(name = "transport", description = "Measures the transport alone.")
public final class TransportCommand implements Callable<Integer> {
  private static final int SMALL_BYTES = 64;
  private static final int LARGE_BYTES = 4 << 20;
  private static final byte[] RECEIPT = new byte[0];
  private static final int WARM_UP_SECONDS = 2;
  private static final int SECONDS = 2;

  @Option(names = "--tls", paramLabel = "FOLDER", description = "Uses what certs wrote there.")
  @Nullable Path tls;

  @Override
  public Integer call() {
    Security security =
        tls == null
            ? Security.loopbackOnly()
            : Security.pem(tls.resolve("tls.crt"), tls.resolve("tls.key"), tls.resolve("ca.crt"));
    System.out.printf(
        "%-34s %13s %9s %9s %12s %9s%n",
        security, "round trips/s", "p50 us", "p99 us", "CPU us each", "large/s");
    measure("64 B, 1,000 in flight", security, 1000, SMALL_BYTES, null);
    measure("512 B, 1,000 in flight", security, 1000, 512, null);
    measure("64 B, paced from another thread", security, 0, SMALL_BYTES, null);
    measure("the same, beside 4 MiB messages", security, 0, SMALL_BYTES, large(true));
    measure("the same, kept in order", security, 0, SMALL_BYTES, large(false));
    return 0;
  }

  private static Echo large(boolean mayBeOvertaken) {
    return new Echo(0, new byte[LARGE_BYTES], mayBeOvertaken);
  }

  /** With nothing kept in flight, this thread sends one message about every 500 us instead. */
  private static void measure(
      String name, Security security, int inFlight, int bytes, @Nullable Echo large) {
    try (Node near = bind(security);
        Node far = bind(security)) {
      Env env = near.env();
      Sender sender = new Sender(env, far.env().self(), new byte[bytes], inFlight > 0, large);
      near.start(sender);
      far.start(
          (Quiet)
              (from, message) -> {
                boolean whole = ((Echo) message).body().length < LARGE_BYTES;
                far.env().send(from, whole ? message : new Echo(0, RECEIPT, true));
              });
      env.execute(() -> sender.begin(inFlight));
      pace(sender, WARM_UP_SECONDS);
      CompletableFuture.supplyAsync(sender::take, env).join();
      long cpuNanos = cpuNanos(near) + cpuNanos(far);
      pace(sender, SECONDS);
      Counts counts = CompletableFuture.supplyAsync(sender::take, env).join();
      cpuNanos = cpuNanos(near) + cpuNanos(far) - cpuNanos;
      Histogram trips = counts.trips;
      System.out.printf(
          Locale.ROOT,
          "%-34s %,13d %,9d %,9d %12.2f %9d%n",
          name,
          trips.getTotalCount() / SECONDS,
          trips.getValueAtPercentile(50) / 1000,
          trips.getValueAtPercentile(99) / 1000,
          cpuNanos / 1000.0 / trips.getTotalCount(),
          counts.large / SECONDS);
    }
  }

  private static void pace(Sender sender, int seconds) {
    long endNanos = Clock.SYSTEM.nanos() + TimeUnit.SECONDS.toNanos(seconds);
    for (long now = Clock.SYSTEM.nanos(); now < endNanos; now = Clock.SYSTEM.nanos()) {
      long dueNanos = now;
      if (!sender.closedLoop) {
        sender.env.execute(() -> sender.sendSmall(dueNanos));
      }
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(450));
    }
  }

  private static long cpuNanos(Node node) {
    return CompletableFuture.supplyAsync(
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, node.env())
        .join();
  }

  private static Node bind(Security security) {
    return Node.bind(
        new NodeSettings("bench", Echo.READER)
            .listen(new Address("127.0.0.1", 0))
            .clusterId("bench")
            .security(security));
  }

  /** An actor with no timers. */
  private interface Quiet extends Actor {
    @Override
    default void disconnected(Address peer) {}

    @Override
    default long endTurn() {
      return Long.MAX_VALUE;
    }
  }

  private static final class Counts {
    final Histogram trips = new Histogram(2);
    int large;
  }

  private static final class Sender implements Quiet {
    final Env env;
    final boolean closedLoop;
    private final Address to;
    private final byte[] body;
    private final @Nullable Echo large;
    private Counts counts = new Counts();

    Sender(Env env, Address to, byte[] body, boolean closedLoop, @Nullable Echo large) {
      this.env = env;
      this.to = to;
      this.body = body;
      this.closedLoop = closedLoop;
      this.large = large;
    }

    void begin(int inFlight) {
      for (int i = 0; i < inFlight; i++) {
        sendSmall(env.clock().nanos());
      }
      if (large != null) {
        env.send(to, large);
      }
    }

    void sendSmall(long nanos) {
      env.send(to, new Echo(nanos, body, true));
    }

    Counts take() {
      Counts taken = counts;
      counts = new Counts();
      return taken;
    }

    @Override
    public void receive(Address from, Message message) {
      Echo echo = (Echo) message;
      if (large != null && echo.body().length == 0) {
        counts.large++;
        env.send(to, large);
        return;
      }
      long now = env.clock().nanos();
      counts.trips.recordValue(now - echo.sentNanos());
      if (closedLoop) {
        sendSmall(now);
      }
    }
  }
}
