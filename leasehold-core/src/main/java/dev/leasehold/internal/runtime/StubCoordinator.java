package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Done;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.internal.lease.DirectoryMessages.Look;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.lease.DirectoryMessages.Vacant;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Leave;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.RetentionIs;
import dev.leasehold.internal.lease.LeaseMessages.RosterNews;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.lease.Living;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Plays the coordinator in a {@link WarmUp}. A lease ends soon after its connection does. */
final class StubCoordinator {
  private record Holder(Member member, Address keeper, long nonce) {}

  private final Env env;
  private final Layout layout;
  private final long leaseLeftNanos;
  private final SortedMap<Long, Holder> holders = new TreeMap<>();
  private final Map<Key, Placement> owners = new HashMap<>();
  private final List<Runnable> parked = new ArrayList<>();
  private long lastMember;
  private long lastEpoch = 1;
  private long endings;
  private @Nullable Address lost;
  private long expiryNanos = Long.MAX_VALUE;

  StubCoordinator(Env env, String clusterId, long leaseLeftNanos) {
    this.leaseLeftNanos = leaseLeftNanos;
    this.env = env;
    List<Address> group = List.of(env.self());
    layout = new Layout(clusterId, group, List.of(group), List.of(group), Duration.ofHours(1));
  }

  void receive(Address from, Request request) {
    Message body = request.body();
    if (body instanceof Join join) {
      env.send(from, new TimeIs(env.clock().wallMillis()));
      long id = ++lastMember;
      holders.put(id, new Holder(new Member(id, join.address()), from, join.nonce()));
      env.send(from, new Reply(request.call(), new Joined(id, layout)));
      tellRoster();
    } else if (body instanceof Acquire acquire && waits(acquire)) {
      parked.add(() -> receive(from, request));
    } else {
      if (body instanceof Renew) {
        env.send(from, new RetentionIs(layout.receiptRetention().toMillis()));
      }
      env.send(from, new Reply(request.call(), answer(body)));
    }
  }

  private boolean waits(Acquire acquire) {
    return lost != null && holders.containsKey(acquire.terms().silentMember());
  }

  private Message answer(Message request) {
    if (request instanceof Acquire acquire) {
      return new Placed(place(acquire));
    } else if (request instanceof Look look) {
      boolean vacant = placementOf(look.acquire().key()) == null;
      return vacant ? new Vacant(lastEpoch) : new Placed(place(look.acquire()));
    } else if (request instanceof Guess guess) {
      return new Placed(placementOf(guess.key()));
    } else if (request instanceof Renew || request instanceof Leave) {
      return new Standing(request instanceof Renew);
    }
    return new Done();
  }

  private @Nullable Placement placementOf(Key key) {
    Placement held = owners.get(key);
    return held != null && holders.containsKey(held.owner().id()) ? held : null;
  }

  private Placement place(Acquire acquire) {
    Placement held = placementOf(acquire.key());
    if (held != null
        && held.epoch() != acquire.terms().replacing()
        && !held.owner().equals(acquire.member())) {
      return held;
    }
    owners.put(acquire.key(), new Placement(acquire.member(), ++lastEpoch, false));
    return new Placement(acquire.member(), lastEpoch, true);
  }

  void disconnected(Address peer) {
    if (holders.values().stream().anyMatch(holder -> holder.keeper.equals(peer))) {
      lost = peer;
      expiryNanos = env.clock().nanos() + leaseLeftNanos;
    }
  }

  /** Returns when it wants another turn. */
  long endTurn() {
    if (env.clock().nanos() >= expiryNanos) {
      holders.values().removeIf(holder -> holder.keeper.equals(lost));
      lost = null;
      expiryNanos = Long.MAX_VALUE;
      endings++;
      tellRoster();
      parked.forEach(Runnable::run);
      parked.clear();
    }
    return expiryNanos;
  }

  private void tellRoster() {
    Living living =
        Living.of(endings, 0, Long.MAX_VALUE, lastMember + 1, List.copyOf(holders.keySet()));
    List<Member> members = holders.values().stream().map(Holder::member).toList();
    for (Holder holder : holders.values()) {
      env.send(holder.keeper, new RosterNews(holder.nonce, living, 0, members, List.of()));
    }
  }
}
