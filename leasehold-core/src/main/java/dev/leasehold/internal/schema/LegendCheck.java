package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.DecodedState;
import dev.leasehold.internal.codec.json.Form;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.ListedFields;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.Meanings.Meaning;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds one reader's {@link Meanings} of a payload to its writer's {@link Legend}. */
final class LegendCheck {
  private record About(int offset, int subject) {}

  /** Says whether an operator has accepted that two forms mean the same. */
  interface Accepted {
    boolean alike(String ownFact, int writersMeaning);
  }

  private final PayloadType type;
  private final byte[] json;
  private final Legend legend;
  private final Meanings own;
  private final boolean isSameType;
  private final boolean namesKinds;
  private final boolean hasSetZeros;
  private final Map<About, Set<Integer>> written = new HashMap<>();
  private @Nullable Boolean decodesAlike;

  /**
   * Takes one payload.
   *
   * @param isProcedures whether its procedure names the type, which is then a build of the writer's
   *     whatever it is called
   */
  LegendCheck(PayloadType type, byte[] json, Legend legend, boolean isProcedures) {
    this.type = type;
    this.json = json;
    this.legend = legend;
    own = new Meanings(type, json);
    isSameType = isProcedures || legend.type() == type.name;
    namesKinds = legend.facts().contains(Legend.NAMES_KINDS);
    hasSetZeros = legend.facts().contains(Legend.HAS_SET_ZEROS);
    for (Legend.Fact fact : legend.facts()) {
      written
          .computeIfAbsent(new About(fact.offset(), fact.subject()), unused -> new HashSet<>())
          .add(fact.meaning());
    }
  }

  /** It has several only if the digests of two subjects are equal. */
  private Set<Integer> writtenAt(int offset, String subject) {
    return written.getOrDefault(new About(offset, Legend.subjectOf(subject)), Set.of());
  }

  /** Throws {@link CodecException} if this build would take any part in another sense. */
  void requireSameSense(Accepted accepted) {
    for (Meaning meaning : own.all) {
      Set<Integer> meant = meantBy(meaning);
      if (!meant.isEmpty()
          && meant.stream().noneMatch(meaning::is)
          && !(wasFormerly(meaning) && !hasSibling(meaning, meant))
          && !own.isMeantToChange(meaning)
          && !(meaning.isForm()
              && meant.stream().anyMatch(other -> accepted.alike(meaning.text(), other)))
          && !makesNoDifference(meaning)) {
        throw refusal(meaning);
      }
    }
    for (Meaning constant : own.namesakes) {
      // No legend has a constant that is stored under its own name.
      if (isSameType && meantBy(constant).isEmpty() && !own.isMeantToChange(constant)) {
        throw refusal(constant);
      }
    }
    for (Meanings.Naming naming : own.namings) {
      Set<Integer> meant = nameAt(naming.own().offset(), naming.own().subject(), naming.stored());
      if (meant.stream().noneMatch(naming.own()::is)
          && isAnother(naming, meant)
          && !own.isMeantToChange(naming.own())) {
        throw refusal(naming.own());
      }
    }
  }

  /** Whether this build has the writer's name beside its own, which the writer has merged. */
  private boolean hasSibling(Meaning meaning, Set<Integer> meant) {
    Integer place = own.places.get(meaning);
    return place == null || meant.stream().anyMatch(name -> type.hasName(place, name));
  }

  /** Whether the writer has declared this build's name for a part to be its former one. */
  private boolean wasFormerly(Meaning meaning) {
    return writtenAt(meaning.offset(), Meanings.formerly(meaning.subject())).stream()
        .anyMatch(meaning::is);
  }

  /** Returns the writer's name in the code for a field or a subtype. */
  private Set<Integer> nameAt(int offset, String subject, String stored) {
    Set<Integer> said = writtenAt(offset, subject);
    return said.isEmpty() ? Set.of(Legend.meaningOf(Meanings.plainName(stored))) : said;
  }

  /** Whether a field or a subtype that the writer called otherwise has more than a new name. */
  private boolean isAnother(Meanings.Naming naming, Set<Integer> meant) {
    if (hasAny(type.namesBeside(naming.line()), meant)) {
      return true;
    } else if (naming.line().isField()) {
      // A consumer's own class may call a field as the writer calls another.
      return isSameType
          && own.stored.fields.stream()
              .filter(field -> field.span().start() == naming.own().offset())
              .flatMap(field -> field.holder().parts().stream())
              .flatMap(
                  other -> nameAt(other.start(), naming.own().subject(), other.name()).stream())
              .anyMatch(naming.own()::is);
    }
    // As in a table, the id must spell one of the two names, or have the former as an alias.
    return isSameType
        && !naming.isAsStored()
        && !hasAny(Set.of(naming.stored()), meant)
        && !hasAny(naming.line().aliases(), meant)
        && !wasFormerly(naming.own());
  }

  private static boolean hasAny(Set<String> names, Set<Integer> meant) {
    return names.stream().map(Meanings::plainName).map(Legend::meaningOf).anyMatch(meant::contains);
  }

  /** Whether another form gives the writer's objects. Those do not show a packing. */
  private boolean makesNoDifference(Meaning meaning) {
    if (!meaning.isForm() || meaning.subject().endsWith(Form.PACKING)) {
      return false;
    } else if (decodesAlike == null) {
      decodesAlike =
          DecodedState.of(type.codec, json).stream()
              .mapToObj(Legend::ofState)
              .anyMatch(legend.facts()::contains);
    }
    return decodesAlike;
  }

  private static CodecException refusal(Meaning meaning) {
    return EntryMerge.refusal(
        "This build would read %s in another sense than the one that wrote it. Its %s is %s here."
            + " Undo that change, or give the field a new name. If what is stored may be read so,"
            + " "
            + ListedFields.TO_REINTERPRET
            + ". "
            + ListedFields.TO_DECLARE,
        meaning.path(),
        meaning.isForm() ? "form" : meaning.subject(),
        meaning.isForm() ? "another" : meaning.text());
  }

  /** Another service's class may take as a plain text or number what the writer has converted. */
  private Set<Integer> meantBy(Meaning meaning) {
    if (meaning.subject().equals(Meanings.UNSET)
        || ((meaning.isPlain() || meaning.isKind()) && !isSameType)) {
      return Set.of();
    }
    Set<Integer> meant = writtenAt(meaning.offset(), meaning.subject());
    if (!meant.isEmpty() || !isSameType) {
      return meant;
    } else if (meaning.isWholeForm()) {
      return Set.of(Legend.meaningOf(Forms.PLAIN));
    } else if (namesKinds && meaning.isKind()) {
      return Set.of(Legend.meaningOf(Meanings.TEXT));
    }
    return namesKinds && meaning.isPacking() ? Set.of(Legend.meaningOf(Forms.UNPACKED)) : meant;
  }

  /** Returns the fields that this build lacks and that the writer had unset, for each outline. */
  Function<Outline, Map<String, Guest>> guests() {
    Set<String> perhapsRenamed = new HashSet<>();
    Set<String> judged = new HashSet<>();
    for (StoredFields.Lack lack : own.stored.lacks) {
      if (judged.add(lack.line().pathBelow(lack.above()))
          && type.defaultOf(lack.line()) != null
          && writtenAt(lack.holder().start(), Meanings.defaultOf(lack.line().name())).isEmpty()) {
        perhapsRenamed.add(lack.above());
      }
    }
    IdentityHashMap<Outline, Map<String, Guest>> guests = new IdentityHashMap<>();
    for (Meanings.Stranger field : own.strangers) {
      Set<String> retired = type.build.retired(field.place());
      Map<String, Guest> ofClass =
          guests.computeIfAbsent(type.build.outline(field.place()), unused -> new HashMap<>());
      Set<Integer> column = writtenAt(field.span().start(), Meanings.COLUMN);
      if (retired.stream().map(Legend::meaningOf).anyMatch(column::contains)) {
        ofClass.put(field.name(), Guest.DROPPED);
      } else if (!retired.contains(field.name())
          && isUnset(field.span())
          && !perhapsRenamed.contains(field.above())) {
        ofClass.putIfAbsent(field.name(), new Guest(field.span().json(json)));
      }
    }
    return outline -> guests.getOrDefault(outline, Map.of());
  }

  private boolean isUnset(Span field) {
    Set<Integer> said = writtenAt(field.start(), Meanings.UNSET);
    return said.isEmpty()
        ? Meanings.isZero(field) && !hasSetZeros
        : said.equals(Set.of(Legend.meaningOf("true")));
  }
}
