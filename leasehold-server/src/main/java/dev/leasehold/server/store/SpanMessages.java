package dev.leasehold.server.store;

import dev.leasehold.internal.shard.CommitForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.Commit;

/** What shards ask each other about a commit that spans them. Each is answered by a verdict. */
final class SpanMessages {
  private static final int PREPARE = 88;
  private static final int FINISH = 89;
  private static final int PREPARE_PATCHES = 99;
  private static final int PREPARE_FLAGGED = 101;
  private static final int PREPARE_ATTACHED = 104;
  private static final int FIRM_VOTE = 203;

  private static final Message.Reader DECLARED = Messages.declaredIn(SpanMessages.class);

  static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case PREPARE -> new Prepare(Attempt.read(in), CommitForm.WHOLE.get(in));
            case PREPARE_PATCHES -> new Prepare(Attempt.read(in), CommitForm.PATCHES.get(in));
            case PREPARE_FLAGGED -> new Prepare(Attempt.read(in), CommitForm.FLAGGED.get(in));
            case PREPARE_ATTACHED -> new Prepare(Attempt.read(in), CommitForm.ATTACHED.get(in));
            case FINISH -> new Finish(Attempt.read(in), in.readBoolean());
            case FIRM_VOTE -> new FirmVote();
            default -> DECLARED.read(tag, in);
          };

  private SpanMessages() {}

  /** Asks a shard to check its part, and to lock those keys until it knows the outcome. */
  record Prepare(Attempt attempt, Commit part) implements Message {
    @Override
    public int tag() {
      return CommitForm.tag(part, PREPARE, PREPARE_PATCHES, PREPARE_FLAGGED, PREPARE_ATTACHED);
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
  }

  /**
   * Asks a shard whether it has prepared an attempt that an earlier leader of the home staged. From
   * then on that leader, which may not know that it is deposed, gets no firm vote.
   */
  @Tag(202)
  record Poll(Attempt attempt) implements Message {}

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
  @Tag(90)
  record Resolve(Attempt attempt) implements Message {}
}
