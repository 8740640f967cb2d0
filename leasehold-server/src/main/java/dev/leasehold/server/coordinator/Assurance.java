package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.AskFence;
import dev.leasehold.server.replication.ReplicatedLog;

/**
 * One replica's knowledge that its coordinator has not been rebuilt behind its back.
 *
 * <p>A rebuild needs the old coordinator to be stopped for a while. So one that has had a quorum
 * all along is still the cluster's, and renews leases even while the store is down. After a longer
 * gap, as after a restart of all replicas, only the store can say. It is kept in memory alone,
 * since any folder may be one from before the rebuild.
 */
final class Assurance {
  private static final long LASTS_NANOS = Timing.surelyWithin(Timing.REBUILD_GAP_NANOS);
  private static final long ASK_GAP_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private final Env env;
  private final ReplicatedLog<?> log;
  private long untilNanos = Long.MIN_VALUE;
  private long dueNanos = Long.MIN_VALUE;

  /** A follower's questions to its leader. */
  private final OpenQuestions<Address> questions;

  Assurance(Env env, ReplicatedLog<?> log) {
    this.env = env;
    this.log = log;
    this.questions = new OpenQuestions<>(env);
  }

  boolean holds() {
    return env.clock().nanos() < untilNanos;
  }

  void confirmed(long sinceNanos) {
    untilNanos = Math.max(untilNanos, sinceNanos + LASTS_NANOS);
  }

  /** At the leader, passes the assurance on to a follower, which may be the next to lead. */
  void answer(Caller follower) {
    if (holds()) {
      log.confirm(() -> follower.reply(env, new Standing(true)));
    }
  }

  /** Takes the leader's answer, and returns whether the message was that. */
  boolean receive(Message message) {
    OpenQuestions.Asked<Address> asked =
        message instanceof Reply reply ? questions.find(reply.call()) : null;
    if (asked != null) {
      confirmed(asked.nanos());
    }
    return asked != null;
  }

  /** Asks the quorum or the leader, if that is due, and returns when to call it again. */
  long endTurn(boolean leading) {
    long now = env.clock().nanos();
    if (now >= dueNanos) {
      dueNanos = now + ASK_GAP_NANOS;
      Address leader = log.leader();
      if (leading && holds()) {
        log.confirm(() -> confirmed(now));
      } else if (leader != null && !leader.equals(env.self())) {
        long call = questions.ask(leader);
        env.send(leader, new Request(call, GroupId.LEASES, new AskFence()));
      }
    }
    return dueNanos;
  }
}
