package dev.leasehold.internal.socket;

import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last addresses that each name had. They are kept however long its look-ups fail, since a
 * greeting shows whether the right process has answered. Any thread may call, and none waits.
 */
public final class KnownHosts {
  /** Shared by the nodes of a JVM, so that what one has learned serves the others. */
  public static final KnownHosts SHARED = new KnownHosts(Dial::addressesOf, Workers.RESOLVER);

  /** Members' names come and go, so the least recently used are forgotten. */
  private static final int MOST_HOSTS = 10_000;

  private static final long PATIENCE_MILLIS = 200;

  private final Function<String, List<InetAddress>> resolver;
  private final Executor background;
  private final Map<String, Host> hosts = new LinkedHashMap<>(16, 0.75f, true);

  private static final class Host {
    List<InetAddress> resolved = List.of();

    /** Where a server has said that it is, since this JVM's own answer last changed. */
    List<InetAddress> told = List.of();

    @Nullable CompletableFuture<List<InetAddress>> lookUp;

    List<InetAddress> addresses() {
      return Stream.concat(told.stream(), resolved.stream()).distinct().toList();
    }
  }

  KnownHosts(Function<String, List<InetAddress>> resolver, Executor background) {
    this.resolver = resolver;
    this.background = background;
  }

  /** Returns the addresses that a host is known by now, which may be none. */
  public synchronized List<InetAddress> of(String name) {
    return Dial.isLiteral(name) ? Dial.addressesOf(name) : host(name).addresses();
  }

  /**
   * Looks a host up, unless that is under way. If the look-up fails, or takes over 200 ms and some
   * addresses are known, those are the result.
   */
  public synchronized CompletableFuture<List<InetAddress>> lookUp(String name) {
    if (Dial.isLiteral(name)) {
      return CompletableFuture.completedFuture(of(name));
    }
    Host host = host(name);
    if (host.lookUp != null) {
      return host.lookUp;
    }
    CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    host.lookUp = result;
    try {
      if (!host.addresses().isEmpty()) {
        var unused =
            result.completeOnTimeout(host.addresses(), PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
      }
      background.execute(() -> resolve(name, host, result));
    } catch (RuntimeException | Error noThread) {
      result.complete(resolved(host, List.of()));
    }
    return result;
  }

  private void resolve(String name, Host host, CompletableFuture<List<InetAddress>> result) {
    List<InetAddress> found = List.of();
    try {
      found = resolver.apply(name);
    } finally {
      result.complete(resolved(host, found));
    }
  }

  private synchronized List<InetAddress> resolved(Host host, List<InetAddress> found) {
    host.lookUp = null;
    if (!found.isEmpty() && !Set.copyOf(found).equals(Set.copyOf(host.resolved))) {
      host.resolved = found;
      host.told = List.of();
    }
    return host.addresses();
  }

  /** Takes a server's word for where a host is, and returns whether that is news. */
  public synchronized boolean told(String name, List<InetAddress> addresses) {
    Host host = host(name);
    if (host.addresses().containsAll(addresses)) {
      return false;
    }
    host.told = addresses;
    if (host.lookUp != null) {
      // A look-up that hangs may have given the old addresses already.
      host.lookUp.obtrudeValue(host.addresses());
    }
    return true;
  }

  private Host host(String name) {
    if (hosts.size() >= MOST_HOSTS && !hosts.containsKey(name)) {
      hosts.remove(hosts.keySet().iterator().next());
    }
    return hosts.computeIfAbsent(name, unused -> new Host());
  }
}
