package dev.leasehold.internal.net;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/** How {@code status} asks any process what is wrong with it. The {@link Node} itself answers. */
public final class ProblemMessages {
  static final Message.Reader READER = Messages.declaredIn(ProblemMessages.class);

  private ProblemMessages() {}

  /** Asks for {@link Problems}. */
  @Tag(142)
  public record AskProblems(long call) implements Message {}

  /** Sentences for an operator, which no program reads. There are none if all is well. */
  @Tag(143)
  public record Problems(long call, List<String> sentences) implements Message {}
}
