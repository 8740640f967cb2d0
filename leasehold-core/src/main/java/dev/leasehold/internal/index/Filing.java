package dev.leasehold.internal.index;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How a table's class reads an indexed field, which is all that a store needs to file a value as
 * {@code get} shows it. It is a part of the index's stored name.
 *
 * @param synonyms the texts of renamed constants, and the text that each stands for
 * @param defaults the bytes under which a value is filed if it has such a gap, each as a character.
 *     The first gap that fits counts, and one with no bytes gives the value no place
 */
record Filing(
    FieldType type,
    SortedSet<Alias> aliases,
    SortedMap<String, String> synonyms,
    SortedMap<Gap, String> defaults) {
  /** That of a field of which no class has said anything. */
  static final Filing NONE = only(FieldType.UNKNOWN);

  /** Another name for one step of one of the field's paths. */
  record Alias(int path, int depth, String name) implements Comparable<Alias> {
    private static final Comparator<Alias> ORDER =
        Comparator.comparingInt(Alias::path)
            .thenComparingInt(Alias::depth)
            .thenComparing(Alias::name);

    @Override
    public int compareTo(Alias other) {
      return ORDER.compare(this, other);
    }
  }

  /** Says that the object at some depth of a path has this type id. */
  record Subtype(int depth, String property, String id) {}

  /**
   * Says that the object at some depth of a path lacks the next step. One for some subtypes comes
   * before that for all.
   */
  record Gap(int path, int depth, List<Subtype> subtypes) implements Comparable<Gap> {
    private static final Comparator<Gap> ORDER =
        Comparator.comparingInt(Gap::path)
            .thenComparingInt(Gap::depth)
            .thenComparingInt(gap -> -gap.subtypes.size())
            .thenComparing(
                gap ->
                    gap.subtypes.stream()
                        .map(each -> List.of(each.depth, each.property, each.id))
                        .toList()
                        .toString());

    /** Returns the same in a sibling of its innermost subtype. */
    private Gap inSubtype(String id) {
      List<Subtype> others = new ArrayList<>(subtypes);
      if (!others.isEmpty()) {
        Subtype last = others.remove(others.size() - 1);
        others.add(new Subtype(last.depth, last.property, id));
      }
      return new Gap(path, depth, others);
    }

    @Override
    public int compareTo(Gap other) {
      return ORDER.compare(this, other);
    }
  }

  /** Returns all the names that each step of one of the field's paths may have. */
  List<List<String>> stepsOf(int path, List<String> names) {
    List<List<String>> steps = new ArrayList<>();
    names.forEach(name -> steps.add(new ArrayList<>(List.of(name))));
    for (Alias alias : aliases) {
      if (alias.path == path) {
        steps.get(alias.depth).add(alias.name);
      }
    }
    return steps;
  }

  /** Returns one that says nothing but a type. */
  static Filing only(FieldType type) {
    return new Filing(type, new TreeSet<>(), new TreeMap<>(), new TreeMap<>());
  }

  static void put(Buffer out, Filing filing) {
    out.writeByte(filing.type.ordinal());
    Wire.putList(
        out,
        filing.aliases,
        (to, alias) -> Wire.putString(to.writeByte(alias.path).writeByte(alias.depth), alias.name));
    Wire.putList(
        out,
        filing.synonyms.entrySet(),
        (to, synonym) -> {
          Wire.putString(to, synonym.getKey());
          Wire.putString(to, synonym.getValue());
        });
    Wire.putNumber(out, filing.defaults.size());
    Map.Entry<Gap, String> last = null;
    for (Map.Entry<Gap, String> each : filing.defaults.entrySet()) {
      putDefault(out, each, last);
      last = each;
    }
  }

  /** A class may have a hundred subtypes with one default, so only their ids are repeated. */
  private static void putDefault(
      Buffer out, Map.Entry<Gap, String> entry, Map.@Nullable Entry<Gap, String> last) {
    Gap gap = entry.getKey();
    String id = gap.subtypes.isEmpty() ? "" : gap.subtypes.get(gap.subtypes.size() - 1).id;
    boolean repeats =
        last != null
            && last.getValue().equals(entry.getValue())
            && last.getKey().inSubtype(id).equals(gap);
    Wire.putString(out, repeats ? id : "");
    if (!repeats || id.isEmpty()) {
      Wire.putList(
          out.writeByte(gap.path).writeByte(gap.depth),
          gap.subtypes,
          (to, subtype) -> {
            Wire.putString(to.writeByte(subtype.depth), subtype.property);
            Wire.putString(to, subtype.id);
          });
      Wire.putString(out, entry.getValue());
    }
  }

  static Filing get(Buffer in) {
    Filing filing =
        new Filing(
            Wire.getEnum(in, List.of(FieldType.values())),
            new TreeSet<>(
                Wire.getList(
                    in,
                    from ->
                        new Alias(
                            from.readUnsignedByte(),
                            from.readUnsignedByte(),
                            Wire.getString(from)))),
            new TreeMap<>(),
            new TreeMap<>());
    for (int left = Wire.getCount(in); left > 0; left--) {
      filing.synonyms.put(Wire.getString(in), Wire.getString(in));
    }
    for (int left = Wire.getCount(in); left > 0; left--) {
      String id = Wire.getString(in);
      if (id.isEmpty()) {
        filing.defaults.put(
            new Gap(
                in.readUnsignedByte(), in.readUnsignedByte(), Wire.getList(in, Filing::getSubtype)),
            Wire.getString(in));
      } else {
        Gap last = filing.defaults.lastKey();
        filing.defaults.put(last.inSubtype(id), filing.defaults.get(last));
      }
    }
    return filing;
  }

  private static Subtype getSubtype(Buffer in) {
    return new Subtype(in.readUnsignedByte(), Wire.getString(in), Wire.getString(in));
  }
}
