package dev.leasehold.internal.peer;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Procedure;
import dev.leasehold.internal.codec.DeclaredTypes;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.JsonSettings;
import dev.leasehold.internal.schema.VersionEntries;
import dev.leasehold.internal.value.ScratchCells;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * On which terms another member may run a caller's procedure. Its build may have fields that the
 * caller's lacks, and must not lose them on that caller's word.
 *
 * @param argument the {@linkplain DeclaredTypes#digest digest} that the member's own argument must
 *     have, or 0 if that can hold no type which the keys store. A newer build would take a field
 *     that the argument lacks for unset, and might store it in place of an object that has it set
 * @param unseen the fields without which the caller's program has been shown objects of the keys'
 *     types. It may have decided on the call from those, so the keys must keep all that they hold
 * @param namesakes empty, or for each key where the caller's own classes have such names
 */
public record Terms(long argument, List<String> unseen, List<String> namesakes) {
  public static final Terms NONE = new Terms(0, List.of());

  /** Marks the namesakes, which are sent among the unseen fields. */
  private static final String NAMESAKES = "\0namesakes.";

  public Terms(long argument, List<String> unseen) {
    this(argument, unseen, List.of());
  }

  static void put(Buffer out, Terms terms) {
    List<String> texts = new ArrayList<>(terms.unseen);
    terms.namesakes.forEach(ways -> texts.add(NAMESAKES + ways));
    Wire.putList(out.writeLong(terms.argument), texts, Wire::putString);
  }

  static Terms get(Buffer in) {
    long argument = in.readLong();
    List<String> texts = Wire.getList(in, Wire::getString);
    return new Terms(
        argument,
        texts.stream().filter(text -> !text.startsWith(NAMESAKES)).toList(),
        texts.stream()
            .filter(text -> text.startsWith(NAMESAKES))
            .map(text -> text.substring(NAMESAKES.length()))
            .toList());
  }

  /** Returns this process's terms for a call, or null if no other member could check them. */
  public static @Nullable Terms of(Procedure<?, ?> procedure, List<Codec<?>> tables) {
    OptionalLong digest = digest(procedure, tables);
    List<String> unseen =
        OutdatedTypes.mayBeAny()
            ? tables.stream()
                .flatMap(table -> OutdatedTypes.unseenIn(table).stream())
                .distinct()
                .sorted()
                .toList()
            : List.of();
    return digest.isEmpty() || unseen.contains(Setting.UNNAMED.field())
        ? null
        : new Terms(digest.getAsLong(), unseen, namesakesOf(unseen, tables));
  }

  private static List<String> namesakesOf(List<String> unseen, List<Codec<?>> tables) {
    return unseen.isEmpty()
        ? List.of()
        : tables.stream()
            .map(
                table ->
                    table instanceof JsonCodec<?> json ? JsonSettings.namesakes(json, unseen) : "")
            .toList();
  }

  /** An argument and a result are sent in their newest versions, which both ends must share. */
  private static OptionalLong digest(Procedure<?, ?> procedure, List<Codec<?>> tables) {
    OptionalLong fields = digest(VersionedCodec.plainOf(procedure.argument()), tables);
    long versions = 31 * modelOf(procedure.argument()) + modelOf(procedure.result());
    return versions == 0 || fields.isEmpty()
        ? fields
        : OptionalLong.of(Digest.mix(fields.getAsLong(), versions));
  }

  private static long modelOf(Codec<?> codec) {
    return codec instanceof VersionedCodec<?> versioned ? VersionEntries.modelOf(versioned) : 0;
  }

  /** An application's codec does not say what it holds, so it may hold anything. */
  private static OptionalLong digest(Codec<?> argument, List<Codec<?>> tables) {
    for (int i = 0; i < tables.size() && argument.keepsUnknownFields(); i++) {
      Codec<?> stored = VersionedCodec.plainOf(tables.get(i));
      if (!stored.keepsUnknownFields()) {
        continue;
      }
      if (!(argument instanceof Schema<?> schema)) {
        return OptionalLong.empty();
      }
      DeclaredTypes given = DeclaredTypes.of(schema);
      if (!(stored instanceof Schema<?> table) || given.overlaps(DeclaredTypes.of(table))) {
        return OptionalLong.of(given.digest());
      }
    }
    return OptionalLong.of(0);
  }

  boolean isNone() {
    return argument == 0 && unseen.isEmpty();
  }

  /** Whether a member with these codecs may try the call. */
  public boolean admit(Procedure<?, ?> procedure, List<Codec<?>> tables) {
    OptionalLong own = digest(procedure, tables);
    return own.isPresent()
        && own.getAsLong() == argument
        && (unseen.isEmpty()
            || tables.stream()
                .allMatch(each -> each instanceof Schema || !each.keepsUnknownFields()));
  }

  /**
   * Throws {@link CodecException} if a run has changed or removed what an unseen field held, or has
   * it expire sooner.
   */
  public void requireUnseenKept(ScratchCells cells, List<Codec<?>> tables) {
    BiFunction<Integer, Value, List<Setting>> settings =
        (i, value) -> setIn(tables.get(i), value, i < namesakes.size() ? namesakes.get(i) : "");
    Map<Setting, List<Long>> expiries = new HashMap<>();
    for (int i = 0; i < cells.size(); i++) {
      Value value = cells.value(i);
      for (Setting set : settings.apply(i, value)) {
        expiries.computeIfAbsent(set, unused -> new ArrayList<>()).add(value.expiresMillis());
      }
    }
    expiries.values().forEach(Collections::sort);
    for (int i = 0; i < cells.size(); i++) {
      long beforeMillis = cells.originalExpiresMillis(i);
      for (Setting set : settings.apply(i, cells.original(i))) {
        List<Long> left = expiries.getOrDefault(set, List.of());
        Optional<Long> kept = left.stream().filter(millis -> millis >= beforeMillis).findFirst();
        left.remove(
            kept.orElseThrow(
                () ->
                    new CodecException(
                        "The caller may not have seen all that this call removes", null)));
      }
    }
  }

  private List<Setting> setIn(Codec<?> codec, Value value, String ways) {
    byte[] bytes = value.bare().bytes();
    if (bytes == null || unseen.isEmpty() || !(codec instanceof Schema<?> schema)) {
      return List.of();
    }
    return codec instanceof JsonCodec<?> json
        ? JsonSettings.in(json, bytes, unseen, ways)
        : schema.settings(bytes, unseen);
  }
}
