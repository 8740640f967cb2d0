package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.version.VersionedCodec;
import org.jspecify.annotations.Nullable;

/** How a member writes and reads what a procedure is given and sends out. */
public interface Payloads {
  /** Those of code that runs outside any member's writes, and so stores nothing. */
  Payloads UNSTORED =
      new Payloads() {
        @Override
        public Value seal(Codec<?> codec, Value encoded, ScratchCells cells) {
          return encoded;
        }

        @Override
        public <A> @Nullable A open(
            Codec<A> codec, Value argument, @Nullable Source timer, ScratchCells cells) {
          return argument.decodeWhole(codec);
        }
      };

  /**
   * Returns an event, a timer's argument or a result as it is stored.
   *
   * @throws dev.leasehold.CodecException if it sets a held field
   */
  Value seal(Codec<?> codec, Value encoded, ScratchCells cells);

  /** Returns this member's use of a topic or of a command's timers, or null if it stores none. */
  default @Nullable VersionUse use(Subject subject, VersionedCodec<?> codec) {
    return null;
  }

  /** Hears that a codec without versions writes a topic's events or a command's timers. */
  default void writes(Subject subject, JsonCodec<?> codec) {}

  /** Returns a sealed event, which now says that it has only fields of version 0. */
  default Value vouchFor(Value event) {
    return event;
  }

  /** Returns an event that has no legend as it is stored, so that no consumer cuts one off it. */
  default Value shield(Value event) {
    return event;
  }

  /** Returns a sealed payload without the facts of its legend that grow with its size. */
  default Value shorten(Value sealed) {
    return sealed;
  }

  /**
   * Decodes an argument.
   *
   * @param timer null if a caller waits, who can run the procedure if this build cannot
   * @throws dev.leasehold.CodecException if this build would lose or misread a part of it, or a
   *     caller has set a held field in it
   */
  <A> @Nullable A open(Codec<A> codec, Value argument, @Nullable Source timer, ScratchCells cells);
}
