package dev.leasehold;

import dev.leasehold.internal.wire.Text;
import java.util.Objects;

/**
 * Names a kind of event, for {@link Cell#emit} and {@link Leasehold#events}. Topics need no
 * creating, and keys of any table can emit to one.
 */
public record Topic<E>(String name, Codec<E> codec) {
  /** Checks the name against {@link Limits#MAX_NAME_BYTES}. */
  public Topic {
    Text.check("A topic's name", name, Limits.MAX_NAME_BYTES);
    Objects.requireNonNull(codec, "codec");
  }
}
