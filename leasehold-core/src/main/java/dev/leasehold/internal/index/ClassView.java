package dev.leasehold.internal.index;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.Line;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.OutsideValues;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a stored value as {@code get} shows it, where a definition cannot say how: if a migration's
 * function or the class's own code decides what a field holds. Any thread may use it.
 */
public final class ClassView {
  private final Codec<?> codec;

  /** Whether a field that is stored may be read as something else. */
  private final boolean changesFields;

  /** Whether some value may lack a field whose default only the class's code can give. */
  private final boolean fillsGaps;

  /** Whether a missing field may be filled from outside the value, which gives that no place. */
  final boolean stampsGaps;

  /** It may run constructors. {@code schema} is the table's, if it has one. */
  public ClassView(Definition index, Codec<?> codec, @Nullable TableSchema schema) {
    this.codec = codec;
    boolean changes = false;
    boolean stamps = false;
    Set<String> filled = new HashSet<>();
    if (VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json) {
      for (Definition.Field field : index.fields()) {
        FieldSurvey survey = new FieldSurvey(json, field);
        changes |= survey.isReinterpreted() || !survey.filing().equals(field.filing());
        stamps |= survey.isStamped();
        filled.addAll(survey.filledByCode());
      }
    }
    changesFields = changes;
    stampsGaps = stamps;
    fillsGaps = !filled.isEmpty() && schema != null && mayLack(schema, filled);
  }

  private static boolean mayLack(TableSchema schema, Set<String> names) {
    return !schema.isAdmitted()
        || schema.held.entry().list().stream()
            .map(listed -> listed.line())
            .filter(line -> names.contains(line.name()))
            .flatMap(line -> line.notes().stream())
            .anyMatch(note -> note == Line.Note.ADDED || note == Line.Note.LEFT_OUT);
  }

  /** Whether even a value of the newest version may need decoding. */
  boolean needsClass() {
    return changesFields || fillsGaps;
  }

  /** Whether a stored value is of another version than the codec's newest. */
  boolean isOlder(byte[] stored) {
    try {
      return codec instanceof VersionedCodec<?> versioned
          && versioned.mark.versionOf(ExpiryHeader.strip(stored)) != versioned.range.newest();
    } catch (CodecException brokenMark) {
      return true;
    }
  }

  /**
   * Returns a value's sort key in the maker's first index, or null if it has no place.
   *
   * @throws CodecException if it has to be decoded, and {@code get} would fail
   */
  public byte @Nullable [] sortKey(EntryMaker maker, byte @Nullable [] stored) {
    if (stored == null) {
      return null;
    } else if (!changesFields && !isOlder(stored)) {
      byte[] key = maker.read(stored).sortKey(0);
      if (key != null || !fillsGaps) {
        return key;
      }
    }
    return maker.read(rewritten(codec, ExpiryHeader.strip(stored))).sortKey(0);
  }

  private static <V> byte[] rewritten(Codec<V> codec, byte[] stored) {
    V value = OutsideBytes.read(codec, stored).value();
    try {
      return OutsideValues.checked(codec, value);
    } catch (CodecException | IllegalArgumentException onlyReadable) {
      return stored;
    }
  }
}
