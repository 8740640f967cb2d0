package dev.leasehold.internal.lease;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.internal.protocol.AnchorKeeper.Coordinator;
import dev.leasehold.internal.protocol.AnchorKeeper.Stamp;
import dev.leasehold.internal.protocol.AnchorKeeper.View;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;

/** The calls of an {@link AnchorKeeper}, as the lease group's leader gets and answers them. */
public final class AnchorMessages {
  static final Message.Reader READER = Messages.declaredIn(AnchorMessages.class);

  private AnchorMessages() {}

  /** See {@link AnchorKeeper#view}. */
  @Tag(214)
  public record AskAnchor() implements Message {}

  /** See {@link AnchorKeeper#move}. Only the coordinator that it names obeys it. */
  @Tag(215)
  public record MoveAnchor(Coordinator coordinator, Anchor expected, Anchor next)
      implements Message {}

  /** Answers an {@link AskAnchor} or a {@link MoveAnchor}. */
  @Tag(216)
  public record AnchorIs(View view) implements Message {}

  /** See {@link AnchorKeeper#record}. */
  @Tag(217)
  public record RecordCall(Anchor.Report report, Stamp before) implements Message {}

  /** Answers a {@link RecordCall}. */
  @Tag(218)
  public record CallRecorded(boolean accepted) implements Message {}
}
