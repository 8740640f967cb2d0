package dev.leasehold.internal.api;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.FleetCall;
import dev.leasehold.internal.call.PendingCall;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.feed.FeedCalls;
import dev.leasehold.internal.feed.PageRead;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Feeds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  public void read(PageRead read) {
    gate.env.execute(() -> gate.entrance.router().feedPages.ask(read, thread));
  }

  @Override
  public void checkLinks(Set<Integer> parts, Consumer<Map<Integer, Link>> reply) {
    gate.env.execute(
        () -> {
          Context context = gate.entrance.router().context;
          Map<Integer, Link> links = new HashMap<>();
          parts.forEach(part -> links.put(part, linkOf(context, part)));
          thread.execute(() -> reply.accept(links));
        });
  }

  private static Link linkOf(Context context, int part) {
    long nowNanos = context.now();
    Link link = Link.ANSWERING;
    for (int shard : context.shards.between(Feeds.startOf(part), Feeds.startOf(part + 1))) {
      if (context.reach.isLost(shard, nowNanos)) {
        return Link.LOST;
      } else if (!context.reach.confirms(shard, nowNanos)) {
        link = Link.UNKNOWN;
      }
    }
    return link;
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
