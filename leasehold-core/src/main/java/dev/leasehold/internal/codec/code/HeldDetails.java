package dev.leasehold.internal.codec.code;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.internal.codec.Digest;
import java.math.BigInteger;
import java.text.SimpleDateFormat;
import java.time.chrono.Chronology;
import java.time.chrono.IsoChronology;
import java.time.format.DateTimeFormatter;
import java.time.temporal.WeekFields;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;

/** What the digest of {@link HeldSettings} lacks. These texts are part of a stored format. */
final class HeldDetails {
  private static final String TREES = "tree";

  private static final Pattern LOCAL_WEEKS = Pattern.compile("Localized\\((Week|DayOfWeek)");

  final Map<String, Set<String>> bySubject = new TreeMap<>();

  /** Not the whole locale, which is often the machine's and changes nothing for most patterns. */
  void addWeeksOf(Object setting) {
    if (setting instanceof DateTimeFormatter format
        && LOCAL_WEEKS.matcher(format.toString()).find()) {
      WeekFields weeks = WeekFields.of(format.getLocale());
      addWeeks(
          SettingTexts.patternOf(format),
          weeks.getFirstDayOfWeek().getValue(),
          weeks.getMinimalDaysInFirstWeek());
    } else if (setting instanceof SimpleDateFormat format
        && format.toPattern().replaceAll("'[^']*'", "").matches(".*[YwW].*")) {
      Calendar weeks = format.getCalendar();
      int fromMonday = Math.floorMod(weeks.getFirstDayOfWeek() - Calendar.MONDAY, 7) + 1;
      addWeeks(format.toPattern(), fromMonday, weeks.getMinimalDaysInFirstWeek());
    }
  }

  /** A locale may bring a calendar whose years have other numbers. */
  void addCalendarOf(Object setting) {
    if (setting instanceof DateTimeFormatter format) {
      Chronology calendar =
          Objects.requireNonNullElse(format.getChronology(), IsoChronology.INSTANCE);
      add("calendar", SettingTexts.patternOf(format) + " in " + calendar.getId());
    } else if (setting instanceof SimpleDateFormat format
        && format.toPattern().matches(".*[yY].*")) {
      add("calendar", format.toPattern() + " in " + format.getCalendar().getCalendarType());
    }
  }

  void addTree(String name, JsonNode tree) {
    add(TREES, name + " %016x".formatted(digestOf(tree)));
  }

  void forgetTrees() {
    bySubject.remove(TREES);
  }

  /** An object's names count in any order. */
  private static long digestOf(JsonNode tree) {
    long digest = tree.getNodeType().name().hashCode();
    if (tree.isValueNode() && !tree.isPojo()) {
      String text = tree.isNumber() ? SettingTexts.of(tree.numberValue()) : tree.asText();
      return Digest.mix(digest, Digest.ofText(String.valueOf(text)));
    }
    for (int i = 0; tree.isArray() && i < tree.size(); i++) {
      digest = Digest.mix(digest, digestOf(tree.get(i)));
    }
    for (Map.Entry<String, JsonNode> field : tree.properties()) {
      digest += Digest.mix(Digest.ofText(field.getKey()), digestOf(field.getValue()));
    }
    return digest;
  }

  /**
   * Takes a setting of code that decrypts. Texts and bytes may be keys, which can be rotated.
   * Should a number be a secret all the same, its 16 bits here give little of it away.
   */
  void addBesideCipher(String name, Object setting) {
    if (setting instanceof Boolean
        || setting instanceof Enum
        || (setting instanceof Number && !(setting instanceof BigInteger))) {
      long digest = Digest.ofText(String.valueOf(SettingTexts.of(setting)));
      add("setting " + name, "%04x".formatted(digest & 0xffff));
    }
  }

  private void addWeeks(String pattern, int firstDay, int leastDays) {
    add("weeks", pattern + " from day " + firstDay + " with at least " + leastDays + " in week 1");
  }

  /** The subject has the set of names, so a build that renames a class contradicts no other. */
  void addOrderOf(List<?> classes) {
    List<String> names = new ArrayList<>();
    for (Object each : classes) {
      // A class that was made at run time may have another name in each process.
      if (!(each instanceof Class<?> type)
          || (!ConversionCode.isLibrary(type)
              && !type.isPrimitive()
              && type.getResource("/" + Type.getInternalName(type) + ".class") == null)) {
        return;
      }
      names.add(type.getName().replaceAll(".*[.$](?=.)\\d*", ""));
    }
    if (names.size() > 1) {
      long all = Digest.ofText(String.join(" ", new TreeSet<>(names)));
      add("order of the classes %016x".formatted(all), String.join(" ", names));
    }
  }

  private void add(String subject, String detail) {
    bySubject.computeIfAbsent(subject, unused -> new TreeSet<>()).add(detail);
  }
}
