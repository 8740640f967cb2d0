package dev.leasehold.internal.api;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.FleetCall;
import dev.leasehold.internal.call.HistoryCall;
import dev.leasehold.internal.call.PendingCall;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.feed.FeedCalls;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes workers' calls to their member's engine, and the replies back to {@code thread}. */
record MemberFeedCalls(
    Gate gate, TableCalls<byte[]> consumers, Client.Lifecycle lifecycle, Executor thread)
    implements FeedCalls {
  @Override
  public Clock clock() {
    return gate.clock;
  }

  @Override
  public long member() {
    return gate.entrance.member();
  }

  @Override
  public boolean isLeased() {
    return lifecycle.isReady();
  }

  @Override
  public void read(FeedQuery query, Consumer<FeedQuery.Page> reply) {
    Key whole = new Key(query.feed(), "*");
    inquire(
        (router, done) ->
            new HistoryCall<>(router, whole, (store, heard) -> store.readFeed(query, heard), done),
        reply);
  }

  @Override
  public void listMembers(Consumer<Set<Long>> reply) {
    this.<List<Member>>inquire(
        (router, done) -> new FleetCall(router, consumers.key("*"), done),
        members -> reply.accept(members.stream().map(Member::id).collect(Collectors.toSet())));
  }

  private <T> void inquire(BiFunction<Router, Completion<T>, PendingCall> call, Consumer<T> reply) {
    long nowNanos = gate.clock.nanos();
    Completion<T> done =
        Completion.of(answer -> thread.execute(() -> reply.accept(answer)), () -> {});
    gate.env.execute(
        () -> {
          Router router = gate.entrance.router();
          router.admit(call.apply(router, done), nowNanos, nowNanos + PATIENCE_NANOS);
        });
  }

  @Override
  public void load(String key, Consumer<Stored> reply) {
    inquire(
        consumers.get(key).pending(),
        value -> reply.accept(new Stored(gate.entrance.clusterId(), value.bytes())));
  }

  @Override
  public void replace(
      String key, byte @Nullable [] expected, byte[] value, Consumer<Boolean> reply) {
    inquire(
        consumers.compareAndSet(key, expected, value, null).pending(),
        result -> reply.accept(Puts.wasSet(result)));
  }
}
