package dev.leasehold.internal.codec;

import dev.leasehold.CodecException;
import java.util.Collection;
import java.util.List;

/**
 * What one value's bytes hold that this build does not know.
 *
 * @param types those of {@link Schema#types} that may have such a field
 * @param example names one object's type and fields, as in "a game.Item with the fields [rune]"
 * @param removal says how to declare that it is no longer wanted
 * @param ofAnotherBuild false if this build has the field, but its own decoding changes it
 */
public record UnknownFields(
    Collection<?> types, String example, String removal, boolean ofAnotherBuild) {
  public UnknownFields(Collection<?> types, String example, String removal) {
    this(types, example, removal, true);
  }

  /** Describes a value of which an application's codec says only that it has some. */
  public static UnknownFields in(Object value) {
    return new UnknownFields(
        List.of(value.getClass()),
        "a " + value.getClass().getName() + " with further fields",
        "have the codec's hasUnknownFields pass over them");
  }

  public UnknownFields withTypes(Collection<?> all) {
    return new UnknownFields(all, example, removal, ofAnotherBuild);
  }

  /** Returns the failure of a write that would use, replace or store that value. */
  public CodecException refusal() {
    return new CodecException("The value holds " + explanation(), null);
  }

  /** Returns why a process whose program has decoded that value itself writes none like it. */
  String consequence() {
    return "Until it restarts, this process writes and deletes nothing that can hold a type which its"
        + " program has passed to a codec's decode: "
        + explanation();
  }

  String explanation() {
    return example
        + (ofAnotherBuild
            ? ", which this build does not know. Repeat the call through a newer build. If no build"
                + " uses the fields any more, "
            : ", which a write would not keep. Mend the class, ")
        + removal;
  }
}
