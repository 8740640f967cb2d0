import java.nio.file.*;
import java.util.*;

/** Runs a {@link Site}'s processes as if on hosts of their own, inside the program's namespace. */
final class Hosts {
  static void sh(String command) {
    String said = Rig.sh(command);
    Site.need(said.isEmpty(), command + ": " + said);
  }

  /** Puts a wrapper such as setpriv before the command, and gives it a hosts file, if any. */
  static ProcessBuilder on(String wrapper, Path hosts, ProcessBuilder command) {
    if (hosts != null) command.command().add(1, "-Djdk.net.hosts.file=" + hosts);
    command.command().addAll(0, List.of(wrapper.split(" ")));
    return command;
  }

  /** A firewall rule can tell a process by its group. */
  static String group(int id) {
    return "setpriv --regid " + id + " --clear-groups";
  }

  static void start(Site site, int name, String wrapper, Path hosts, String... options)
      throws Exception {
    ProcessBuilder server = site.command("server", "--data", site.data(name).toString());
    server.command().addAll(List.of(options));
    site.servers.put(
        name,
        on(wrapper, hosts, server)
            .redirectOutput(site.dir.resolve(name + ".log").toFile())
            .start());
  }
}
