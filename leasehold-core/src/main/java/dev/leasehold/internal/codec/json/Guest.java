package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Setting;
import java.nio.charset.StandardCharsets;

/**
 * A field that only other builds have.
 *
 * @param json what it holds until one of them sets it
 */
public record Guest(String json) {
  /** One whose default is no constant. All that is known is that it is no renamed field. */
  public static final Guest NEVER_UNSET = new Guest("");

  /** Returns it as a read notes it. Two classes may have one name with different defaults. */
  public Setting in(Class<?> holder, String name) {
    return new Setting(name, json + " in " + holder.getName());
  }

  /** Whether some JSON is that, however its mapper has spaced and escaped it. */
  public boolean isUnsetAs(String stored) {
    return stored.equals(json) || isUnsetAs(Node.parse(stored));
  }

  boolean isUnsetAs(Node stored) {
    return stored.isWrittenAs(json.getBytes(StandardCharsets.UTF_8))
        // JDKs print some fractions with different digits.
        || (stored.kind == Node.Kind.NUMBER
            && stored.text.contains("E")
            && Spellings.sameText(stored.text, json));
  }
}
