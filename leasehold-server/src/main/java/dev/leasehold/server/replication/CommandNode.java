package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A command's connections and its way to wait: real ones, or a simulation's. */
public interface CommandNode extends AutoCloseable {
  /** One try at something that may not be there yet. */
  interface Attempt<T> {
    Optional<T> make() throws IOException;
  }

  static CommandNode bind(NodeSettings settings) {
    return new OnSockets(Node.bind(settings));
  }

  Env env();

  void start(Actor actor);

  /** Blocks until the answer has come or the time is up, and returns whether it has come. */
  boolean await(CompletableFuture<?> answer, Duration limit);

  /** Tries until there is a result, the time is up or the thread is interrupted. */
  default <T> Optional<T> poll(Duration limit, Duration gap, Attempt<T> attempt)
      throws IOException {
    long endNanos = env().clock().nanos() + limit.toNanos();
    Optional<T> result = attempt.make();
    while (result.isEmpty()
        && env().clock().nanos() < endNanos
        && !Thread.currentThread().isInterrupted()) {
      await(new CompletableFuture<>(), gap);
      result = attempt.make();
    }
    return result;
  }

  /** Returns the release that a server runs, if it has just answered. */
  default Optional<String> releaseOf(Address server) {
    return Optional.empty();
  }

  /** Returns why the latest connection that failed did so. */
  default Optional<String> lastProblem() {
    return Optional.empty();
  }

  @Override
  void close();

  /** The real one. */
  record OnSockets(Node node) implements CommandNode {
    @Override
    public Env env() {
      return node.env();
    }

    @Override
    public void start(Actor actor) {
      node.start(actor);
    }

    @Override
    public boolean await(CompletableFuture<?> answer, Duration limit) {
      return answer
          .thenApply(come -> true)
          .completeOnTimeout(false, limit.toNanos(), TimeUnit.NANOSECONDS)
          .join();
    }

    @Override
    public Optional<String> releaseOf(Address server) {
      return node.releaseOf(server);
    }

    @Override
    public Optional<String> lastProblem() {
      return node.lastProblem();
    }

    @Override
    public void close() {
      node.abort();
    }
  }
}
