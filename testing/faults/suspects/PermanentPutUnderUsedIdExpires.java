// A ban of 4 s is put under an id. Another process puts the same value for good under that id, and
// its call returns. The key expires all the same. With "control", the second put has an id of its
// own.
//
// Promise: docs/guide.md: a plain put makes a key permanent, and another request under a used id
// is told that it did not run.
// Cause: TableCalls.setting leaves the time to live out of the request's Arguments.
public class PermanentPutUnderUsedIdExpires {
  static final String GAME =
      """
      public class Game {
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<String> bans = member.table("ban", Codecs.string());
          Edition.serve(member, words -> {
            if (!words[0].equals("get")) {
              Table<String> view =
                  words[0].equals("briefly") ? bans.expiringAfter(Duration.ofSeconds(4)) : bans;
              view.put("ada", "banned", RequestId.of(words[1], Instant.parse(words[2])));
            }
            return bans.get("ada");
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME);
          var one = build.start("one");
          var two = build.start("two");
          var time = java.time.Instant.now();
          one.require("briefly ticket-1 " + time, "banned");
          String heard = two.ask("forever ticket-" + (control ? 2 : 1) + " " + time);
          if (heard.matches("(RequestIdReused|UnverifiedRetry)Exception.*"))
            return Edition.verdict(false, "a lasting ban or a refusal", "a refusal");
          Edition.need(heard.startsWith("ok "), "the second put");
          Rig.sleep(6000);
          String ban = two.result("get");
          return Edition.verdict(!ban.equals("banned"), "banned", ban);
        });
  }
}
