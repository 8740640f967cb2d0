package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Setting;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A field that only other builds have.
 *
 * @param json what it holds until one of them sets it
 * @param ownName the name under which this build has the same field, if it does
 * @param isDropped this build's class lists it in {@code Retired}, so nothing in it counts as set
 */
public record Guest(String json, @Nullable String ownName, boolean isDropped) {
  /** One whose default is no constant. All that is known is that it is no renamed field. */
  public static final Guest NEVER_UNSET = new Guest("");

  /** A retired place of an array. Only a table's entry has the name of what it holds. */
  public static final Guest DROPPED = new Guest("", null, true);

  /** A retired field that another build moves. This one cannot read a value that has it. */
  public static final Guest MOVED = new Guest("moved", null, true);

  public Guest(String json) {
    this(json, null, false);
  }

  /** Throws if passing over a stored one would show this build's field as unset. */
  void requireNoRename(Class<?> holder, Node stored) throws IOException {
    if (equals(MOVED)) {
      throw new IOException(
          ("A stored %s has the retired field '%s', which an earlier build moves and this one would"
                  + " drop. Write the value once with a build that moves it")
              .formatted(holder.getName(), stored.name));
    } else if (ownName != null && !isUnsetAs(stored)) {
      throw new IOException(
          "A stored %s has '%s' under the name '%s'. Put @JsonAlias(\"%3$s\") on it"
              .formatted(holder.getName(), ownName, stored.name));
    }
  }

  /** Returns it as a read notes it. Two classes may have one name with different defaults. */
  public Setting in(Class<?> holder, String name) {
    return new Setting(name, json, holder.getName());
  }

  /** Whether some JSON is that, however its mapper has spaced and escaped it. */
  public boolean isUnsetAs(String stored) {
    // It may be megabytes, which are not parsed if they have more parts than that has letters.
    return isDropped
        || stored.equals(json)
        || (stored.chars().filter(c -> c == ',').skip(json.length()).findAny().isEmpty()
            && isUnsetAs(Node.parse(stored)));
  }

  boolean isUnsetAs(Node stored) {
    return isDropped
        || stored.isWrittenAs(json.getBytes(StandardCharsets.UTF_8))
        // JDKs print some fractions with different digits.
        || (stored.kind == Node.Kind.NUMBER
            && stored.text.contains("E")
            && Spellings.sameText(stored.text, json));
  }
}
