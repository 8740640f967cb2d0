package dev.leasehold.internal.codec;

import dev.leasehold.CodecException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one value's bytes hold that this build does not know.
 *
 * @param types those of {@link Schema#types} that may have such a field
 * @param example names one object's type and fields, as in "a game.Item with the fields [rune]"
 * @param removal says how to declare that it is no longer wanted
 * @param unseen what a copy of the decoded value would lose. It is empty if the decoding has only
 *     put it in another order or spelling
 */
public record UnknownFields(
    Collection<?> types, String example, String removal, Set<Setting> unseen) {
  /** More contents of one field say nothing new: they cannot all be what it holds while unset. */
  private static final int MOST_CONTENTS = 4;

  public UnknownFields(Collection<?> types, String example, String removal) {
    this(types, example, removal, Set.of(Setting.UNNAMED));
  }

  /** Describes a value of which an application's codec says only that it has some. */
  public static UnknownFields in(Object value) {
    return new UnknownFields(
        List.of(value.getClass()),
        "a " + value.getClass().getName() + " with further fields",
        "have the codec's hasUnknownFields pass over them, and what they hold is lost");
  }

  /** Returns these and what another part of the same value holds. */
  public UnknownFields and(UnknownFields more) {
    Set<Object> allTypes = new HashSet<>(types);
    allTypes.addAll(more.types);
    Set<Setting> all = new HashSet<>(unseen);
    more.unseen.forEach(setting -> all.add(bounded(setting, all.stream())));
    UnknownFields told = ofAnotherBuild() || !more.ofAnotherBuild() ? this : more;
    return new UnknownFields(allTypes, told.example, told.removal, all);
  }

  /** Returns a setting, without its content if those kept have enough of that field's. */
  static Setting bounded(Setting setting, Stream<Setting> kept) {
    long others =
        kept.filter(each -> each.field().equals(setting.field()) && !each.equals(setting)).count();
    return others < MOST_CONTENTS ? setting : setting.withoutContent();
  }

  /** Returns these but for some fields that nobody wants any more. */
  public UnknownFields without(Predicate<Setting> isGivenUp) {
    Set<Setting> wanted = unseen.stream().filter(isGivenUp.negate()).collect(Collectors.toSet());
    return new UnknownFields(types, example, removal, wanted);
  }

  /** Whether the decoding has left out some fields, and only such ones. */
  public boolean areAll(Predicate<Setting> such) {
    return !unseen.isEmpty() && unseen.stream().allMatch(such);
  }

  /** Whether the decoding has left a field out. */
  public boolean ofAnotherBuild() {
    return unseen.stream().anyMatch(each -> !each.equals(Setting.ABSENCE));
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

  /** Returns why a process that has shown its program that value stores none like it. */
  String consequenceOfReading(Object key) {
    return "Only registered procedures may write or delete this type here, since this process has read "
        + key
        + " in part, and no copy could be told from a new object. That held "
        + explanation();
  }

  private String explanation() {
    return example
        + (ofAnotherBuild()
            ? ", which this build does not know. Repeat the call through a newer build. If no build"
                + " uses the fields any more, "
            : ", which a write would not keep. Mend the class, ")
        + removal;
  }
}
