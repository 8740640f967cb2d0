package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ServerMessages.AskServers;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.server.replication.ReplicatedLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The lease leader's part in keeping every process's {@link AddressBook} up to date. */
final class ServerNews {
  private static final long TELL_GAP_NANOS = Timing.SECOND_NANOS;

  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final AddressBook book;
  private final Supplier<Layout> layout;
  private final Set<Address> askers = new LinkedHashSet<>();
  private ServersAre all;
  private List<Address> toldReplicas = List.of();
  private long tellNanos;

  ServerNews(Env env, ReplicatedLog<Runnable> log, AddressBook book, Supplier<Layout> layout) {
    this.env = env;
    this.log = log;
    this.book = book;
    this.layout = layout;
    this.all = gather();
  }

  private ServersAre gather() {
    book.take(ServersAre.own(GroupId.LEASES, log.replicas()));
    return book.all();
  }

  /** Notes that a group's leader has been heard. */
  void refresh() {
    all = gather();
  }

  /**
   * Answers once a quorum has confirmed this leader. One that was replaced while it was paused
   * would send the asker to coordinators that are gone, and so could never be corrected.
   */
  void asked(Address from, AskServers ask) {
    if (ask.stamp() != all.stamp() && askers.add(from) && askers.size() == 1) {
      log.confirm(
          () -> {
            askers.forEach(asker -> env.send(asker, all));
            askers.clear();
          });
    }
  }

  /**
   * Tells every server who the coordinators are, since one that was cut off while they were
   * replaced has nobody to ask. The followers are told all, in case they have restarted with an old
   * cluster file. Returns when to call it again.
   */
  long endTurn() {
    long now = env.clock().nanos();
    if (now >= tellNanos || !toldReplicas.equals(log.replicas())) {
      tellNanos = now + TELL_GAP_NANOS;
      toldReplicas = log.replicas();
      refresh();
      ServersAre own = ServersAre.own(GroupId.LEASES, toldReplicas);
      Layout present = layout.get();
      Stream.concat(present.directories().stream(), present.shards().stream())
          .flatMap(List::stream)
          .forEach(server -> env.send(server, own));
      toldReplicas.stream()
          .filter(replica -> !replica.equals(env.self()))
          .forEach(follower -> env.send(follower, all));
      GroupClock.showOwnTime(env, toldReplicas);
    }
    return tellNanos;
  }
}
