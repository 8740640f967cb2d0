package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.store.BackupMessages.Cut;
import dev.leasehold.server.store.BackupMessages.Held;
import dev.leasehold.server.store.BackupMessages.Hold;
import dev.leasehold.server.store.BackupMessages.Keep;
import dev.leasehold.server.store.BackupMessages.Reading;
import dev.leasehold.server.store.BackupMessages.Release;
import dev.leasehold.server.store.Steps.Tick;

/**
 * A leader's part in a backup. Every shard is held, then every shard is cut, then every shard is
 * released. If no hold was broken, no commit landed anywhere between the first cut and the last, so
 * the views show the whole store at one moment.
 */
final class BackupSource {
  /** The longest that commits are refused, if the backup command dies or is slow. */
  private static final long HOLD_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  final BackupRelay relay;

  private final ShardState state;
  private final Proposals proposals;
  private final Attempts attempts;
  private final Env env;
  private long backup;
  private long ticket;
  private long heldUntilNanos;
  private boolean released;

  BackupSource(
      ShardState state, Proposals proposals, Attempts attempts, Env env, ReplicatedLog<?> log) {
    this.relay = new BackupRelay(env, GroupId.shard(state.holdings.group()), log);
    this.state = state;
    this.proposals = proposals;
    this.attempts = attempts;
    this.env = env;
  }

  boolean holdsCommits() {
    return heldUntilNanos != 0 && env.clock().nanos() < heldUntilNanos;
  }

  void handle(Caller caller, Message request) {
    if (request instanceof Hold hold) {
      hold(caller, hold.backup());
    } else if (request instanceof Cut cut) {
      cut(caller, cut);
    } else if (request instanceof Release release) {
      release(caller, release.ticket());
    } else if (request instanceof Keep) {
      proposals.propose(request, outcome -> caller.verdict(true));
    } else if (request instanceof Reading reading && state.backup.mayHaveMissedCut()) {
      relay.ask(caller, reading);
    } else if (request instanceof Reading) {
      caller.verdict(false);
    }
  }

  private void hold(Caller caller, long asked) {
    if (asked != backup) {
      backup = asked;
      ticket = env.random().nextLong() | 1;
      heldUntilNanos = env.clock().nanos() + HOLD_NANOS;
      released = false;
    }
    if (!holdsCommits()) {
      caller.verdict(false);
    } else if (attempts.isSettled()) {
      Held held = new Held(ticket);
      proposals.propose(Tick.BARRIER, outcome -> caller.reply(held));
    } else {
      caller.busy();
    }
  }

  private void cut(Caller caller, Cut cut) {
    if (cut.ticket() == ticket && holdsCommits()) {
      proposals.propose(cut, outcome -> caller.verdict(true));
    } else {
      caller.verdict(false);
    }
  }

  private void release(Caller caller, long given) {
    if (given == ticket && holdsCommits()) {
      heldUntilNanos = 0;
      // The command holds the shards of the view's map. A later one may have another, which
      // commits.
      released = state.backup.isAtPresentMap(ticket);
    }
    boolean unbroken = given == ticket && released;
    // The barrier shows that no other replica led, and took commits, during the hold.
    proposals.propose(Tick.BARRIER, outcome -> caller.verdict(unbroken));
  }
}
