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
 *
 * <p>These count as unknown too: a 0 in a field that is not {@code optional} in this build, a third
 * field in a map's entry, and an enum constant that this build lacks. In an open enum such a
 * constant is kept if its number is {@code reserved}. In a closed one it reads as not set, so keep
 * it while it is stored. A known field that parsing would change is an error.
 *
 * <p>Some types read each other's bytes as other numbers, such as {@code int64} and {@code sint64}.
 * A table refuses a build that changes a field in that way, makes a text a packed list, or changes
 * a default, so give the field a new number. If a table gets a wholly new message, delete the key
 * {@code leasehold.encodings.TABLE} of the table {@code leasehold.schemas}.
 *
 * <p>In an {@code Any}, listed types are checked like nested messages, but keep their {@code
 * reserved} fields. A {@code bytes} field is not checked.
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
