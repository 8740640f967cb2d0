package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.Answer;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader that has lost a backup's view in a restart answer from a follower's. The command
 * has one request out at a time, and sends it again if no answer comes.
 */
final class BackupRelay {
  private final Env env;
  private final GroupId group;
  private final ReplicatedLog<?> log;
  private final Set<Address> lacking = new HashSet<>();
  private @Nullable Caller waiting;
  private int turn;

  BackupRelay(Env env, GroupId group, ReplicatedLog<?> log) {
    this.env = env;
    this.group = group;
    this.log = log;
  }

  void ask(Caller caller, BackupMessages.Reading request) {
    List<Address> others =
        log.replicas().stream()
            .filter(one -> !one.equals(env.self()) && !lacking.contains(one))
            .toList();
    if (others.isEmpty()) {
      caller.verdict(false);
      return;
    }
    // The last one that was asked may be down.
    turn = (turn + (waiting == null ? 0 : 1)) % others.size();
    waiting = caller;
    env.send(others.get(turn), new Request(caller.call(), group, request));
  }

  /** Returns whether a message was a follower's answer. */
  boolean heard(Address from, Message message) {
    Caller caller = waiting;
    if (caller == null || !(message instanceof Answer answer) || answer.call() != caller.call()) {
      return false;
    }
    if (answer instanceof Reply reply) {
      waiting = null;
      caller.reply(reply.body());
    } else if (answer instanceof NotLeader) {
      lacking.add(from);
      caller.busy();
    }
    return true;
  }
}
