/**
 * A script sets a player's name to "-hawk-". `put` prints its help, writes nothing, and exits 0.
 * Any argument that begins with -h does that, as a request id's name may.
 *
 * <p>Promise: D16 (`put` stores its value as typed), or else a status other than 0.
 *
 * <p>Cause: Main.commandLine leaves picocli's clustered short options on, so the inherited -h
 * matches, and a request for help hides every other complaint.
 *
 * <p>The control's name is "-wolf-", which is refused with status 2.
 */
public class PutOfDashValueSucceedsUnwritten {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site().up(7400, 1, 1);
          String name = Site.control ? "-wolf-" : "-hawk-";
          int exit = site.cli("put", "name/ada", name).exit();
          String read = site.must("get", "name/ada");
          return new Site.Verdict(
              exit == 0 && !read.contains(name),
              "a write or a failure",
              "exit " + exit + ", " + read);
        });
  }
}
