package dev.leasehold.internal.shard;

import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;

/** How a member has the store check its callers' names as part of a commit. */
public final class NameMessages {
  private static final int COMMIT_IF_NEW = 248;
  private static final List<CommitForm> FORMS = List.of(CommitForm.values());

  static final Message.Reader READER =
      (tag, in) -> tag == COMMIT_IF_NEW ? CommitIfNew.get(in) : null;

  private NameMessages() {}

  /**
   * Asks for {@link Store#commitIfNew}. A server that cannot check the names does nothing but the
   * {@link #firstLookUp}, and leaves the rest to the member.
   */
  public record CommitIfNew(Commit commit) implements Message {
    public FindReceipt firstLookUp() {
      return lookUpsFor(commit).get(0);
    }

    @Override
    public int tag() {
      return COMMIT_IF_NEW;
    }

    @Override
    public Message at(Level level) {
      return level.has(Level.V0_9) ? this : firstLookUp();
    }

    @Override
    public void write(Buffer out) {
      putWithForm(out, commit);
    }

    private static CommitIfNew get(Buffer in) {
      Commit commit = getWithForm(in);
      if (lookUpsFor(commit).isEmpty()) {
        throw new MalformedException("a commit with no name to check");
      }
      return new CommitIfNew(commit);
    }
  }

  /** Returns the look-ups that a check of a commit's names stands for. */
  static List<FindReceipt> lookUpsFor(Commit commit) {
    List<FindReceipt> lookUps = new ArrayList<>(2);
    for (Commit.Write write : commit.writes()) {
      for (Receipt receipt : write.archive()) {
        if (!receipt.id().generated()) {
          lookUps.add(new FindReceipt(write.key(), receipt.id()));
        }
      }
    }
    return lookUps;
  }

  static void putWithForm(Buffer out, Commit commit) {
    CommitForm.put(out.writeByte(CommitForm.of(commit).ordinal()), commit);
  }

  static Commit getWithForm(Buffer in) {
    return Wire.getEnum(in, FORMS).get(in);
  }
}
