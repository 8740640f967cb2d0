import java.nio.file.*;
import java.util.*;

/**
 * Root owns the cluster file, with mode 600, and an ACL lets the servers' user read it, as after
 * `setfacl -m u:leasehold:r`. Root runs `rebuild-coordinator`, with the usual umask. The file comes
 * back as root:root 640 with no ACL, and no server can start. After 0.9.1's command they can.
 *
 * <p>Promise: DiskFiles.replace, "whoever can read model can read the new file".
 *
 * <p>Cause: DiskFiles.copyAccess copies the mode, whose group bits are then the ACL's mask, and not
 * the ACL.
 *
 * <p>With "owner", the servers' user owns the file, after a `chown` with no group and `chmod 600`,
 * and runs the command. It is refused, though the group that it cannot keep has no access.
 *
 * <p>In the control the servers' user and group own the file. With "0.9.1" all is of that release.
 */
public class EditDropsAclOfClusterFile {
  static final String SET_ACL =
      "python3 -c \"import os,struct; os.setxattr('%s','system.posix_acl_access',struct.pack('<I',2)"
          + "+b''.join(struct.pack('<HHi',*e) for e in"
          + " [(1,6,-1),(2,4,65534),(4,0,-1),(16,4,-1),(32,0,-1)]))\"";

  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          boolean byOwner = List.of(args).contains("owner");
          site.jars = System.getenv(List.of(args).contains("0.9.1") ? "JARS_0_9_1" : "JARS");
          site.must("init", "--coordinators", Site.at(7400), "--shard", Site.at(7500));
          Hosts.sh(
              "cd %s && mkdir lib && cp %s lib && chown -R nobody:nogroup . && chmod 600 %s"
                  .formatted(site.dir, site.jars.replace(':', ' '), site.config));
          if (!Site.control) {
            Hosts.sh("chown " + (byOwner ? "nobody" : "root") + ":root " + site.config);
            if (!byOwner) Hosts.sh(SET_ACL.formatted(site.config));
          }
          site.jars = site.dir + "/lib/*";
          String user = "setpriv --reuid nobody --regid nogroup --clear-groups";
          for (int port : new int[] {7400, 7500})
            Hosts.start(site, port, user, null, "--listen", Site.at(port));
          Site.need(site.ready(60, 7400, 7500), "servers ready");
          site.stop(7400);
          Files.move(site.data(7400), site.dir.resolve("lost"));
          ProcessBuilder rebuild = site.command("rebuild-coordinator");
          if (byOwner) Hosts.on(user, null, rebuild);
          rebuild.command().addAll(0, List.of("sh", "-c", "umask 022; exec \"$@\"", "sh"));
          Site.Ran ran = Site.finish(rebuild.start());
          if (byOwner) return new Site.Verdict(ran.exit() != 0, "an edit by the owner", "" + ran);
          Site.need(ran.exit() == 0, ran);
          Hosts.start(site, 7400, user, null, "--listen", Site.at(7400));
          boolean stopped = Site.within(5, () -> !site.servers.get(7400).isAlive());
          return new Site.Verdict(
              stopped,
              "a server that can read its file",
              Rig.sh("stat -c '%U:%G %a' " + site.config) + (stopped ? ", " + site.log(7400) : ""));
        });
  }
}
