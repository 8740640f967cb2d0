package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.store.BackupMessages.Cut;
import dev.leasehold.server.store.BackupMessages.Held;
import dev.leasehold.server.store.BackupMessages.Hold;
import dev.leasehold.server.store.BackupMessages.Keep;
import dev.leasehold.server.store.BackupMessages.Reading;
import dev.leasehold.server.store.BackupMessages.Release;
import dev.leasehold.server.store.Steps.Tick;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in a backup. Every shard is held, then every shard is cut, then every shard is
 * released. If no hold was broken, no commit landed anywhere between the first cut and the last, so
 * the views show the whole store at one moment.
 */
final class BackupSource {
  /** The longest that commits are refused, if the backup command dies or is slow. */
  private static final long HOLD_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  /** Commits may be slow, so a hold lasts twice as long if one has run out within this time. */
  private static final long RETRY_NANOS = 30 * Timing.SECOND_NANOS;

  final BackupRelay relay;

  private final ShardState state;
  private final Proposals proposals;
  private final Attempts attempts;
  private final Env env;
  private long backup;
  private long ticket;
  private long heldUntilNanos;
  private boolean released;

  /** Whether all that was proposed before the hold has been applied. */
  private boolean drained;

  /** The command, while it waits for the commits that were under way. */
  private @Nullable Caller waiting;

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
      long now = env.clock().nanos();
      boolean ranOut =
          heldUntilNanos != 0 && now >= heldUntilNanos && now - heldUntilNanos < RETRY_NANOS;
      backup = asked;
      ticket = env.random().nextLong() | 1;
      heldUntilNanos = now + (ranOut ? 2 : 1) * HOLD_NANOS;
      released = false;
      drained = false;
      proposals.propose(Tick.BARRIER, outcome -> drained |= backup == asked);
    }
    waiting = caller;
  }

  /** Answers a hold as soon as it can, since the shard's commits wait meanwhile. */
  void endTurn() {
    if (waiting != null && (!holdsCommits() || (drained && attempts.isSettled()))) {
      waiting.reply(holdsCommits() ? new Held(ticket) : new Verdict(false));
      waiting = null;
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
