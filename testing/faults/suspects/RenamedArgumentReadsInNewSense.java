// A timer is to pay 300 gold, which a converter stores as hundredths. A deploy renames the
// argument's class (moving its package does the same) and drops the converter. The timer pays
// 30000.
// With "date", the deploy adds a pattern instead, and 4 March becomes 3 April. With "control", the
// class keeps its name, and the timer waits, as promised.
//
// Promise: P8; the Javadoc of dev.leasehold: a build "that would read any other part in another
// sense does not
// read it", and a timer "waits for a build that reads it as it was written".
// Cause: LegendCheck.meantBy compares a plain form with another only if the digest of the type's
// name is the same. That exception is meant for a consumer that takes a field as a plain number.
import java.util.*;

public class RenamedArgumentReadsInNewSense {
  /** Each «a|b» is a in the first build and b in the second. Each ‹a¦b› is b in the control. */
  static final Map<String, String> TYPES =
      Map.of(
          "gold",
          """
          static class Out extends StdConverter<Long, Long> {
            public Long convert(Long gold) { return gold * 100; }
          }
          static class In extends StdConverter<Long, Long> {
            public Long convert(Long hundredths) { return hundredths / 100; }
          }
          record «Prize|‹Reward¦Prize›»(
              «@JsonSerialize(converter = Out.class) @JsonDeserialize(converter = In.class)|» long gold) {
            public String toString() { return gold + " gold"; }
          }
          static «Prize|‹Reward¦Prize›» prize() { return new «Prize|‹Reward¦Prize›»(300); }
          """,
          "date",
          """
          record «Prize|‹Reward¦Prize›»(«|@JsonFormat(pattern = "yyyy-dd-MM")» LocalDate until) {
            public String toString() { return "premium until " + until; }
          }
          static «Prize|‹Reward¦Prize›» prize() { return new «Prize|‹Reward¦Prize›»(LocalDate.of(2027, 3, 4)); }
          """);

  public static void main(String[] args) {
    PayoutAcrossDeploy.check(args, TYPES, "gold");
  }
}
