package dev.leasehold.internal.codec.json;

import java.util.Map;
import java.util.TreeMap;

/**
 * All that gives one field's JSON its meaning, apart from what its {@link Outline} says: formats,
 * the mapper's settings, the application's code, and the classes behind that code.
 *
 * @param facts by the part that each is about. The field itself is "", and always has one
 * @param details further facts by their subjects, which release 0.9.0 did not record. One counts
 *     only against a build that has the same subject
 * @param source the field's name in the code, or "" if it is no field
 */
public record Form(Map<String, String> facts, Map<String, String> details, String source) {
  /** The fact about anything that is stored as the library's own mapper stores its type. */
  public static final String PLAIN = "plain";

  /** The subject of the detail that each field has for its {@link Packing}, since 0.11.0. */
  public static final String PACKING = " (packing)";

  Form packedAs(String packing) {
    Map<String, String> more = new TreeMap<>(details);
    more.put(PACKING, packing);
    return new Form(facts, more, source);
  }

  static Form plain(String source) {
    return new Form(Map.of("", PLAIN), Map.of(), source);
  }
}
