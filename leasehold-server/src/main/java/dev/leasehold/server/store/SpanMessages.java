package dev.leasehold.server.store;

import dev.leasehold.internal.shard.CommitForm;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Commit;
import org.jspecify.annotations.Nullable;

/** What shards ask each other about a commit that spans them. Each is answered by a verdict. */
final class SpanMessages {
  private static final int PREPARE = 88;
  private static final int FINISH = 89;
  private static final int RESOLVE = 90;
  private static final int PREPARE_PATCHES = 99;
  private static final int PREPARE_FLAGGED = 101;
  private static final int POLL = 202;
  private static final int FIRM_VOTE = 203;

  static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case PREPARE -> new Prepare(Attempt.read(in), CommitForm.WHOLE.get(in));
            case PREPARE_PATCHES -> new Prepare(Attempt.read(in), CommitForm.PATCHES.get(in));
            case PREPARE_FLAGGED -> new Prepare(Attempt.read(in), CommitForm.FLAGGED.get(in));
            case FINISH -> new Finish(Attempt.read(in), in.readBoolean());
            case RESOLVE -> new Resolve(Attempt.read(in));
            case POLL -> new Poll(Attempt.read(in));
            case FIRM_VOTE -> new FirmVote();
            default -> null;
          };

  private SpanMessages() {}

  /** Asks a shard to check its part, and to lock those keys until it knows the outcome. */
  record Prepare(Attempt attempt, Commit part) implements Message {
    @Override
    public int tag() {
      return CommitForm.tag(part, PREPARE, PREPARE_PATCHES, PREPARE_FLAGGED);
    }

    @Override
    public void write(Buffer out) {
      attempt.write(out);
      CommitForm.put(out, part);
    }
  }

  /** Accepts a {@link Prepare}, and adds that no {@link Poll} has found or will find it missing. */
  record FirmVote() implements Message {
    @Override
    public int tag() {
      return FIRM_VOTE;
    }

    @Override
    public void write(Buffer out) {}

    @Override
    public Message at(Level level) {
      return level.has(Level.V0_5) ? this : new Verdict(true);
    }
  }

  /**
   * Asks a shard whether it has prepared an attempt that an earlier leader of the home staged. From
   * then on that leader, which may not know that it is deposed, gets no firm vote.
   */
  record Poll(Attempt attempt) implements Message {
    @Override
    public int tag() {
      return POLL;
    }

    @Override
    public void write(Buffer out) {
      attempt.write(out);
    }

    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_5) ? this : null;
    }
  }

  /** Gives a shard the outcome. In the home's own log, the first one decides a staged attempt. */
  record Finish(Attempt attempt, boolean committed) implements Message {
    @Override
    public int tag() {
      return FINISH;
    }

    @Override
    public void write(Buffer out) {
      attempt.write(out);
      out.writeBoolean(committed);
    }
  }

  /** Asks the home whether an attempt committed, and to abort it if it is still undecided. */
  record Resolve(Attempt attempt) implements Message {
    @Override
    public int tag() {
      return RESOLVE;
    }

    @Override
    public void write(Buffer out) {
      attempt.write(out);
    }
  }
}
