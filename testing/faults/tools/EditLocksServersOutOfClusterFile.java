import java.nio.file.*;

/**
 * As under the systemd unit, the servers run as their own user, who owns the cluster file. Root
 * runs `rebuild-coordinator` with the umask 027 of a hardened host. The file comes back as root's,
 * with mode 640, and no server of that host can start. `replace`, `grow`, `add-shard` and
 * `remove-shard` edit it in the same way, where it shows only at the next restart.
 *
 * <p>Promise: N7; docs/internals/replication.md, "commands change only the lines that they must".
 *
 * <p>Cause: DiskFiles.replace makes a new file, and FileEdit.apply copies neither owner nor mode.
 *
 * <p>The control has the umask 022.
 */
public class EditLocksServersOutOfClusterFile {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          site.must("init", "--coordinators", Site.at(7400), "--shard", Site.at(7500));
          Hosts.sh(
              "cd %s && mkdir lib && cp %s lib && chown -R nobody:nogroup . && chmod 644 %s"
                  .formatted(
                      site.dir,
                      Site.CP.substring(Site.CP.indexOf(':') + 1).replace(':', ' '),
                      site.config));
          site.jars = site.dir + "/lib/*";
          String user = "setpriv --reuid nobody --regid nogroup --clear-groups";
          for (int port : new int[] {7400, 7500})
            Hosts.start(site, port, user, null, "--listen", Site.at(port));
          Site.need(site.ready(60, 7400, 7500), "servers ready");
          site.must("put", "gold/ada", "500");
          site.stop(7400);
          Files.move(site.data(7400), site.dir.resolve("lost"));
          ProcessBuilder rebuild = site.command("rebuild-coordinator");
          String umask = "umask " + (Site.control ? "022" : "027") + "; exec \"$@\"";
          rebuild.command().addAll(0, java.util.List.of("sh", "-c", umask, "sh"));
          Site.need(Site.finish(rebuild.start()).exit() == 0, "rebuild-coordinator");
          Hosts.start(site, 7400, user, null, "--listen", Site.at(7400));
          boolean stopped = Site.within(8, () -> !site.servers.get(7400).isAlive());
          return new Site.Verdict(
              stopped,
              "a server that can read its file",
              Rig.sh("stat -c '%U:%G %a' " + site.config) + (stopped ? ", " + site.log(7400) : ""));
        });
  }
}
