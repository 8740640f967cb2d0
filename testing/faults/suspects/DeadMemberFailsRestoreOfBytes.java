// A service keeps save games in a table of bytes, with history, through a view with a timeout of 1
// s. Another member, which owns none of its keys, crashes. History.restore then fails until that
// member's lease has ended, with "timed out waiting for the list of members". With the default
// timeout it takes 2 s. With "control" nobody crashes.
//
// Promise: a member's crash stalls only the keys that it owns.
// Cause: since f0f56e9b each restore in a table of bytes asks every member of the fleet whether it
// has the table's classes. TrialCall waits for the silent ones for half of the member's timeout,
// and not of the call's.
import java.util.*;

public class DeadMemberFailsRestoreOfBytes {
  static final String GAME =
      """
      public class Game {
        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            if (words[0].equals("pid")) return ProcessHandle.current().pid();
            Table<byte[]> saves = member.table("save", Codecs.bytes());
            if (words[0].equals("play")) {
              saves.history().keepFor(Duration.ofDays(1));
              saves.put("ada", new byte[] {1});
              saves.put("ada", new byte[] {2});
              return null;
            }
            History<byte[]> history = saves.withTimeout(Duration.ofSeconds(1)).history();
            var shown = history.list("ada", null, 10);
            return history.restore("ada", shown.entries().get(0).before(), shown.version(), null);
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME);
          var support = build.start("support");
          support.result("play");
          String other = build.start("other").result("pid");
          support.require("restore", "true");
          if (!control) ProcessHandle.of(Long.parseLong(other)).orElseThrow().destroyForcibly();
          String got = support.ask("restore");
          return Edition.verdict(!got.equals("ok true"), "a restore", got);
        });
  }
}
