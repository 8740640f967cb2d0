package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers a leader's steps into log entries, and knows how many are not applied yet. */
final class Proposals {
  private static final int ENTRY_BYTES = Pieces.MOST_BYTES / 2;
  private static final int MOST_STEPS = 50_000;
  private static final long MOST_BYTES = 64 << 20;

  private final ReplicatedLog<ShardRole.Batch> log;
  private final Heads heads;
  private final Clock clock;
  private final Buffer entry = new Buffer(4096);
  private List<Proposal> gathered = new ArrayList<>();
  private int steps;
  private long bytesInFlight;

  /** Since when the gathered steps have waited for the last round, which counts as replication. */
  private long readyNanos = Long.MAX_VALUE;

  Proposals(ReplicatedLog<ShardRole.Batch> log, Heads heads, Clock clock) {
    this.clock = clock;
    this.log = log;
    this.heads = heads;
  }

  /** Returns what all replicas can apply. */
  Level level() {
    return log.level();
  }

  boolean isFull() {
    return steps >= MOST_STEPS || bytesInFlight >= MOST_BYTES;
  }

  /** Proposes a step. {@code then} runs right after it is applied, before any later step is. */
  void propose(Message step, Consumer<Outcome> then) {
    Messages.put(entry, step);
    gathered.add(new Proposal(step, then));
    steps++;
    if (entry.readableBytes() >= ENTRY_BYTES) {
      append();
    }
  }

  void propose(Message step) {
    propose(step, outcome -> {});
  }

  /**
   * Proposes the claims that a commit carries, and returns the commit without them. As steps of
   * their own they need no rule of their own.
   */
  Commit claimFor(Commit commit) {
    if (!commit.claims()) {
      return commit;
    }
    List<Commit.Write> plain = new ArrayList<>(commit.writes().size());
    for (Commit.Write write : commit.writes()) {
      if (write.claims()) {
        propose(new ClaimKey(write.key(), write.epoch(), Store.Reading.NOBODY));
      }
      plain.add(
          new Commit.Write(
              write.key(),
              write.epoch(),
              write.row(),
              write.archive(),
              write.margins(),
              write.erases(),
              false,
              write.attachments()));
    }
    return new Commit(commit.member(), commit.sequence(), commit.showOldMillis(), plain);
  }

  void endTurn() {
    if (gathered.isEmpty()) {
      return;
    } else if (!log.wouldHold()) {
      append();
    } else if (readyNanos == Long.MAX_VALUE) {
      readyNanos = clock.nanos();
    }
  }

  private void append() {
    List<KnownHeads.Use> uses = new ArrayList<>();
    gathered.forEach(proposal -> KnownHeads.addUses(proposal.step, uses));
    if (!uses.isEmpty()) {
      Messages.put(entry, KnownHeads.tell(heads, uses));
    }
    ShardRole.Batch batch =
        new ShardRole.Batch(gathered, entry.readableBytes(), Math.min(readyNanos, clock.nanos()));
    readyNanos = Long.MAX_VALUE;
    gathered = new ArrayList<>();
    bytesInFlight += batch.bytes;
    while (entry.isReadable()) {
      byte[] piece = Pieces.cut(entry);
      log.append(piece, entry.isReadable() ? null : batch);
    }
    entry.clear();
  }

  void applied(ShardRole.Batch batch) {
    steps -= batch.proposals.size();
    bytesInFlight -= batch.bytes;
  }

  record Proposal(Message step, Consumer<Outcome> then) {}
}
