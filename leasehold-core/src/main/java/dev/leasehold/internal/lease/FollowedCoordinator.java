package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps a process with its own coordinator, until it meets one of a higher generation. Any other is
 * shunned: hosts that were replaced and have come back, or folders from before a rebuild.
 *
 * <p>Once a coordinator has said who it is, the book is {@linkplain AddressBook#bind binding}. The
 * coordinator may yet return to former or shunned addresses, by {@code replace} or by a rebuild. So
 * while it is silent they are asked who they are, and nothing else.
 */
final class FollowedCoordinator {
  private static final long ASK_GAP_NANOS = Timing.SECOND_NANOS;
  private static final long WARNING_GAP_NANOS = 10 * Timing.SECOND_NANOS;
  private static final Logger LOG = Logs.of(FollowedCoordinator.class);

  /** No call waits for the mark, so its id is one that no call has. */
  private static final Request WHO =
      new Request(-2, GroupId.LEASES, new SwapMark(new byte[0], new byte[0]));

  private final Env env;
  private final Rpc rpc;
  private final AddressBook book;
  private final Map<Address, Runnable> untilAccepted = new HashMap<>();

  private @Nullable CoordinatorIs followed;
  private long nextAskNanos = Long.MIN_VALUE;
  private long nextWarningNanos = Long.MIN_VALUE;

  FollowedCoordinator(Env env, Rpc rpc) {
    this.env = env;
    this.rpc = rpc;
    this.book = rpc.book();
  }

  int generation() {
    return followed == null ? 0 : followed.generation();
  }

  boolean isRebuilt() {
    return generation() > 1;
  }

  /** Hears that the coordinator is silent. */
  void ask() {
    long now = env.clock().nanos();
    if (followed != null && now >= nextAskNanos) {
      nextAskNanos = now + ASK_GAP_NANOS;
      book.formerCoordinators().forEach(address -> env.send(address, WHO));
      rpc.shunned().stream()
          .filter(address -> !isFormer(address))
          .forEach(address -> env.send(address, WHO));
    }
  }

  /** If a follower was asked, has its leader asked too from now on. */
  void referred(NotLeader answer) {
    Address leader = answer.leader();
    if (answer.call() == WHO.call() && leader != null) {
      book.noteCoordinators(List.of(leader));
    }
  }

  /**
   * Acts on a coordinator's news. From a former address, which may have become an alias, the last
   * news waits until the sender has said who it is.
   */
  void onceAccepted(Address from, Runnable action) {
    if (isFormer(from) || rpc.shunned().contains(from)) {
      untilAccepted.put(from, action);
    } else {
      action.run();
    }
  }

  /** Takes what a coordinator says of itself, and returns whether the process may go by it. */
  boolean accepts(Address from, CoordinatorIs news) {
    Runnable waiting = untilAccepted.remove(from);
    boolean succeeds = followed != null && news.generation() > followed.generation();
    boolean accepted = succeeds || isOwn(news);
    rpc.shun(from, !accepted);
    if (!accepted) {
      explain(from, news);
      return false;
    }
    if (succeeds || isFormer(from)) {
      book.take(ServersAre.own(GroupId.LEASES, news.servers()));
    }
    book.bind();
    followed = news;
    if (waiting != null) {
      waiting.run();
    }
    return true;
  }

  private boolean isOwn(CoordinatorIs news) {
    return followed == null
        || (news.generation() == followed.generation() && news.history() == followed.history());
  }

  private void explain(Address from, CoordinatorIs news) {
    long now = env.clock().nanos();
    if (followed != null && now >= nextWarningNanos) {
      nextWarningNanos = now + WARNING_GAP_NANOS;
      LOG.warn(
          "Ignoring the coordinator at {}, of generation {}: this process belongs to another, of generation {}. If that one is gone for good, run rebuild-coordinator with the newest cluster file",
          from,
          news.generation(),
          followed.generation());
    }
  }

  private boolean isFormer(Address address) {
    return followed != null && book.formerCoordinators().contains(address);
  }
}
