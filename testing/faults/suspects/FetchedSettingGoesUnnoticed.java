// A converter reads its unit from a system property. A start with another unit is admitted, and
// reads
// 30 gold as 3. With "control", the unit stays.
//
// Promise: P8, whose known limits except this.
// Cause: ConversionCode digests the code and what it holds, and not what it fetches as it runs.
public class FetchedSettingGoesUnnoticed {
  public static void main(String[] args) {
    Purses.check(
        args,
        """
        static class Out extends StdConverter<Long, String> {
          public String convert(Long gold) { return "" + gold * Long.getLong("unit"); }
        }
        static class In extends StdConverter<String, Long> {
          public Long convert(String text) { return Long.parseLong(text) / Long.getLong("unit"); }
        }
        """,
        "Out out = new Out(); In in = new In();");
  }
}
