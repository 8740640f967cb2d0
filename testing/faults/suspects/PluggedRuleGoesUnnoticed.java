// A converter calls a rule that the program plugs in at its start. A build with another rule is
// admitted, and reads 30 gold as 3. With "control", the rule stays.
//
// Promise: P8.
// Cause: ConversionCode follows a call only into the classes that the converting code makes or
// holds.
public class PluggedRuleGoesUnnoticed {
  public static void main(String[] args) {
    Purses.check(
        args,
        """
        interface Rule { long unit(); }
        static class Cents implements Rule { public long unit() { return 100; } }
        static class Mills implements Rule { public long unit() { return 1000; } }
        static Rule rule;
        static class Out extends StdConverter<Long, String> {
          public String convert(Long gold) { return "" + gold * rule.unit(); }
        }
        static class In extends StdConverter<String, Long> {
          public Long convert(String text) { return Long.parseLong(text) / rule.unit(); }
        }
        """,
        "rule = unit == 100 ? new Cents() : new Mills(); Out out = new Out(); In in = new In();");
  }
}
