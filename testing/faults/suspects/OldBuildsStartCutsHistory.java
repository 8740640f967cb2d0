// A service calls keepFor at its start. A deploy raises the time from 5 s to a day, and the new
// build
// makes 20 writes. An instance of the old build restarts during the roll, and the next new instance
// sets a day again. The 20 records are gone for good, and no call has failed or asked. With
// "control", the old instance does not restart.
//
// Promise: none strictly, since P11 excepts a change of the time, and docs/history.md warns of
// this.
// `leasehold keep-history` asks before it does the same.
// Cause: Retention.keepFor takes any time, also a shorter one than the cluster has.
public class OldBuildsStartCutsHistory {
  static final String GAME =
      """
      public class Game {
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Long> gold = member.table("gold", Codecs.int64());
          Edition.serve(member, words -> {
            switch (words[0]) {
              case "start" -> gold.history().keepFor(Duration.TIME);
              case "play" -> { for (long i = 0; i < 20; i++) gold.put("ada", i); }
              default -> {}
            }
            return gold.history().list("ada", null, 100).entries().size();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition older = new Edition(GAME.replace("TIME", "ofSeconds(5)"));
          Edition newer = new Edition(GAME.replace("TIME", "ofDays(1)"));
          var old = older.start("old");
          old.require("start", "0");
          var canary = newer.start("canary");
          canary.require("start", "0");
          canary.require("play", "20");
          Rig.sleep(8000);
          if (!control) {
            old.stop();
            older.start("old again").ask("start");
          }
          canary.askWhile("count", "ok 20", 10);
          var next = newer.start("next");
          next.result("start");
          String kept = next.result("count");
          return Edition.verdict(!kept.equals("20"), "20 records", kept);
        });
  }
}
