package dev.leasehold.internal.peer;

import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Usage;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a tool, which has no classes, asks of the members that have them. */
public sealed interface TrialMessage extends Message {
  Message.Reader READER = Messages.declaredIn(TrialMessage.class);

  /** Returns what a question and its answer have in common. */
  long number();

  /** With no values, it only asks whether the receiver has the table's classes. */
  @Tag(122)
  record TryToRead(long number, String table, List<byte[]> values) implements TrialMessage {}

  /**
   * Answers {@link TryToRead} with each value as its class writes it, in the version that it came
   * in. One that can be read but not written comes back as it was, with that problem. It may end
   * early, after one value at least.
   */
  @Tag(490)
  record Rewritten(long number, List<Conversion> values) implements TrialMessage {
    @Override
    public Message at(Level level) {
      return level.has(Level.V0_13)
          ? this
          : new Tried(
              number,
              true,
              values.stream().map(each -> each.bytes() == null ? each.problem() : "").toList());
    }
  }

  /**
   * The answer of a member that lacks the classes, or of one of 0.12.0.
   *
   * @param problems why each value cannot be read, or "" if it can
   */
  @Tag(123)
  record Tried(long number, boolean hasClasses, List<String> problems) implements TrialMessage {}

  /** Asks how the receiver's class reads the fields of the index that has this untyped name. */
  @Tag(470)
  record AskIndex(long number, String name) implements TrialMessage {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_13) ? this : null;
    }
  }

  /** Answers {@link AskIndex}. The name is the same if the member has no class for the table. */
  @Tag(471)
  record IndexIs(long number, String name) implements TrialMessage {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_13) ? this : null;
    }
  }

  /** Asks with which versions the receiver uses a subject. */
  @Tag(460)
  record AskUsage(long number, Subject subject) implements TrialMessage {}

  /** Answers {@link AskUsage}. The list is empty if the member does not use the subject. */
  @Tag(461)
  record UsageIs(long number, List<Usage> usages) implements TrialMessage {}

  /** Asks for stored bytes in another version. */
  @Tag(462)
  record Convert(long number, Subject subject, int version, List<byte[]> values)
      implements TrialMessage {}

  /** Answers {@link Convert}. The list is empty if the member lacks that version. */
  @Tag(463)
  record Converted(long number, List<Conversion> conversions) implements TrialMessage {}

  /**
   * Asks a member whose newest version this is to add its fields to a subject's entry. The answer
   * is {@link Converted}: that entry or the reason for a refusal, or nothing from any other member.
   */
  @Tag(440)
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record OfferFields(long number, Subject subject, int version, byte[] entry)
      implements TrialMessage {
    @Override
    public @Nullable Message at(Level peer) {
      return peer.has(Level.V0_13) ? this : null;
    }
  }
}
