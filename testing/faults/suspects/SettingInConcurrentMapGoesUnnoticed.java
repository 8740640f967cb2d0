// A converter holds its unit in a ConcurrentHashMap that it never changes. A start with another
// unit
// is admitted, and reads 30 gold as 3. With "atomic", it is an AtomicLong. With "control", the unit
// stays.
//
// Promise: P8. docs/internals/schemas.md counts these as fetched from outside; the known issues
// lack them.
// Cause: HeldSettings takes every concurrent collection and atomic for a cache or a counter.
import java.util.List;

public class SettingInConcurrentMapGoesUnnoticed {
  public static void main(String[] args) {
    boolean atomic = List.of(args).contains("atomic");
    Purses.check(
        args,
        """
        static class Out extends StdConverter<Long, String> {
          final HOLDER units;
          Out(HOLDER units) { this.units = units; }
          public String convert(Long gold) { return "" + gold * units.get(NAME); }
        }
        static class In extends StdConverter<String, Long> {
          final HOLDER units;
          In(HOLDER units) { this.units = units; }
          public Long convert(String text) { return Long.parseLong(text) / units.get(NAME); }
        }
        """
            .replace("HOLDER", atomic ? "AtomicLong" : "Map<String, Long>")
            .replace("NAME", atomic ? "" : "\"gold\""),
        (atomic
                ? "var units = new AtomicLong(unit);"
                : "var units = new ConcurrentHashMap<>(Map.of(\"gold\", unit));")
            + "Out out = new Out(units); In in = new In(units);");
  }
}
