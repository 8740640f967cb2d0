package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import java.text.SimpleDateFormat;
import java.time.format.DateTimeFormatter;
import java.time.temporal.WeekFields;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;

/** What the digest of {@link HeldSettings} lacks. These texts are part of a stored format. */
final class HeldDetails {
  private static final Pattern LOCAL_WEEKS = Pattern.compile("Localized\\((Week|DayOfWeek)");

  final Map<String, Set<String>> bySubject = new TreeMap<>();

  /** Not the whole locale, which is often the machine's and changes nothing for most patterns. */
  void addWeeksOf(Object setting) {
    if (setting instanceof DateTimeFormatter format
        && LOCAL_WEEKS.matcher(format.toString()).find()) {
      WeekFields weeks = WeekFields.of(format.getLocale());
      addWeeks(
          format.toString(),
          weeks.getFirstDayOfWeek().getValue(),
          weeks.getMinimalDaysInFirstWeek());
    } else if (setting instanceof SimpleDateFormat format
        && format.toPattern().replaceAll("'[^']*'", "").matches(".*[YwW].*")) {
      Calendar weeks = format.getCalendar();
      int fromMonday = Math.floorMod(weeks.getFirstDayOfWeek() - Calendar.MONDAY, 7) + 1;
      addWeeks(format.toPattern(), fromMonday, weeks.getMinimalDaysInFirstWeek());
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
