package dev.leasehold.protobuf;

import com.google.protobuf.Message;
import dev.leasehold.Codec;
import java.util.List;

/**
 * Makes the codecs of messages in their binary form. A decoded message is shared by all readers.
 *
 * <p>A message with fields that this build does not know can be read, but not written or used by a
 * function. Once a process has read one, it writes no message that can hold that type. Fields whose
 * numbers are {@code reserved} are dropped.
 */
public final class ProtobufCodec {
  private ProtobufCodec() {}

  /** Returns the codec for a message's type, such as {@code of(Player.getDefaultInstance())}. */
  public static <M extends Message> Codec<M> of(M prototype) {
    return of(prototype, List.of());
  }

  /**
   * Returns the codec for a type that can hold a {@code google.protobuf.Any}.
   *
   * @param packed a message of each type that an {@code Any} may hold, at any depth. What one of
   *     another type holds cannot be checked, and counts as fields that this build does not know
   */
  public static <M extends Message> Codec<M> of(M prototype, List<? extends Message> packed) {
    return new MessageCodec<>(prototype, packed);
  }
}
