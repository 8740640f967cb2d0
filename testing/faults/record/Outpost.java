import java.io.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A member in a process of its own, with a group id of its own, by which its packets can be
 * dropped.
 */
class Outpost {
  private static int groups = 4200;

  final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
  final Process process;
  private final int group = ++groups;
  private final PrintStream orders;

  Outpost(Class<?> main, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "setpriv",
                "--regid=" + group,
                "--clear-groups",
                Rig.JAVA,
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                "-cp",
                Rig.CP,
                main.getName()));
    command.addAll(List.of(arguments));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    orders = new PrintStream(process.getOutputStream(), true);
    Thread reader = new Thread(() -> process.inputReader().lines().forEach(lines::add));
    reader.setDaemon(true);
    reader.start();
  }

  Outpost ready() throws InterruptedException {
    if (!"ready".equals(lines.poll(60, TimeUnit.SECONDS)))
      throw new IllegalStateException("a member did not start");
    return this;
  }

  void order(String line) {
    orders.println(line);
  }

  /**
   * Drops all that it sends to the rig's shard. It still reaches the coordinators and the other
   * members.
   */
  void cutFromStore(Rig rig) {
    drop("", rig.nc, rig.nc + rig.ns);
  }

  void cutFromCoordinators(Rig rig) {
    drop("", 0, rig.nc);
  }

  /** Drops all that it sends to other members. It still reaches every server. */
  void cutFromMembers(Rig rig) {
    drop("!= ", 0, rig.nc + rig.ns);
  }

  /** A socket that has been closed has no group, so its port is remembered. */
  private void drop(String unless, int fromServer, int toServer) {
    String ports = " tcp dport " + unless + (7400 + 10 * fromServer) + "-" + (7399 + 10 * toServer);
    nft(
        "add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add set ip cut ports { type inet_service; flags dynamic; };"
            + " add rule ip cut out meta skgid "
            + group
            + ports
            + " add @ports { tcp sport };"
            + " add rule ip cut out tcp sport @ports"
            + ports
            + " drop");
  }

  static void heal() {
    nft("add table ip cut; delete table ip cut");
  }

  static void nft(String commands) {
    String said = Rig.sh("nft '" + commands + "'");
    if (!said.isEmpty()) throw new IllegalStateException(said);
  }
}
