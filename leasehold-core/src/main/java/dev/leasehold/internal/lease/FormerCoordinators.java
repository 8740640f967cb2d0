package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process away from coordinators that have been replaced. In a cluster without shards,
 * nothing stops those hosts from coming back empty and electing a leader of their own.
 *
 * <p>Only such a cluster's coordinator says who it is, and from then on the book is {@linkplain
 * AddressBook#bind binding}. The coordinator may yet return to its former addresses, by {@code
 * replace} or by a rebuild. So while it is silent they are asked who they are, and nothing else.
 */
final class FormerCoordinators {
  private static final long ASK_GAP_NANOS = Timing.SECOND_NANOS;

  /** No call waits for the mark, so its id is one that no call has. */
  private static final Request WHO =
      new Request(-2, GroupId.LEASES, new SwapMark(new byte[0], new byte[0]));

  private final Env env;
  private final AddressBook book;
  private final Map<Address, Runnable> untilAccepted = new HashMap<>();

  /** Those followed in this generation, in order. A later one may have been a rival's. */
  private final List<Long> histories = new ArrayList<>();

  private @Nullable CoordinatorIs followed;
  private long nextAskNanos = Long.MIN_VALUE;

  FormerCoordinators(Env env, AddressBook book) {
    this.env = env;
    this.book = book;
  }

  /** Hears that the coordinator is silent. */
  void ask() {
    long now = env.clock().nanos();
    if (followed != null && now >= nextAskNanos) {
      nextAskNanos = now + ASK_GAP_NANOS;
      book.formerCoordinators().forEach(address -> env.send(address, WHO));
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
    if (isFormer(from)) {
      untilAccepted.put(from, action);
    } else {
      action.run();
    }
  }

  /** Takes what a coordinator says of itself, and returns whether the process may go by it. */
  boolean accepts(Address from, CoordinatorIs news) {
    Runnable waiting = untilAccepted.remove(from);
    if (isFormer(from)) {
      if (continuesFollowed(news)) {
        book.take(ServersAre.own(GroupId.LEASES, news.servers()));
      } else if (Collections.disjoint(news.servers(), book.coordinators())) {
        return false;
      }
    }
    book.bind();
    follow(news);
    if (waiting != null) {
      waiting.run();
    }
    return true;
  }

  private void follow(CoordinatorIs news) {
    if (followed != null && followed.generation() != news.generation()) {
      histories.clear();
    }
    if (!histories.contains(news.history())) {
      histories.add(news.history());
    }
    histories.subList(histories.indexOf(news.history()) + 1, histories.size()).clear();
    followed = news;
  }

  private boolean continuesFollowed(CoordinatorIs news) {
    return followed != null
        && (news.generation() > followed.generation()
            || (news.generation() == followed.generation() && histories.contains(news.history())));
  }

  private boolean isFormer(Address address) {
    return followed != null && book.formerCoordinators().contains(address);
  }
}
