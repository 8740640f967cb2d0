import java.nio.file.*;

/**
 * A shard's servers are listed by name. Its followers restart under new addresses, and then its
 * leader is killed. A member with the JVM's default DNS cache fails its writes until the old
 * address of the new leader has expired. With "control" the member's cache lasts a second, as in
 * the image.
 */
public class NewLeaderHasStaleAddress {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          Path hosts = f.dir.resolve("hosts");
          int[] ports = {7510, 7520, 7530};
          String names = "s7510.test:7510,s7520.test:7520,s7530.test:7530";
          Files.writeString(
              hosts, "127.0.0.2 s7510.test\n127.0.0.2 s7520.test\n127.0.0.2 s7530.test\n");
          String lookUp = "-Djdk.net.hosts.file=" + hosts, briefly = " -Dsun.net.inetaddr.ttl=1";
          f.serverEnv.put("JDK_JAVA_OPTIONS", lookUp + briefly);
          f.coordinators = Fleet.at(7400);
          ProcessBuilder init =
              f.command("init", "--coordinators", f.coordinators, "--shard", names);
          init.environment().putAll(f.serverEnv);
          Fleet.need(Fleet.finish(init).exit() == 0, "init");
          f.start(7400);
          for (int port : ports) start(f, port);
          Fleet.need(f.ready(60, 7400) && f.ready(60, ports), "servers ready");

          ProcessBuilder agent = f.agent(null);
          agent.environment().put("JDK_JAVA_OPTIONS", lookUp + (f.control ? briefly : ""));
          Fleet.Member m = f.launch("member", agent).joined();
          m.must("put ada 1");
          // Each server in turn is asked, so the member has looked up all three names.
          for (int port : ports) {
            f.signal("STOP", port);
            m.must("put ada 2");
            f.signal("CONT", port);
          }
          int leader = 0;
          for (int i = 0; i < 3; i++)
            if (Rig.metric(i + 1, "leasehold_replica_leader") == 1) leader = ports[i];
          Fleet.need(leader != 0, "a leader");
          for (int port : ports) {
            if (port == leader) continue;
            f.stop(port);
            Files.writeString(hosts, Files.readString(hosts).replace("2 s" + port, "3 s" + port));
            start(f, port);
            Fleet.need(f.ready(60, port), "a follower's restart");
          }
          f.kill(leader);
          long began = Rig.now();
          m.must("put ada 3");
          Fleet.say("writes succeeded again after " + (Rig.now() - began) + " ms");
          return Rig.now() - began > 6000;
        });
  }

  static void start(Fleet f, int port) throws Exception {
    String name = "s" + port + ".test:" + port, http = "" + (9400 + port % 100 / 10);
    ProcessBuilder b =
        f.command("server", "--listen", name, "--data", f.data(port).toString(), "--http", http);
    b.environment().putAll(f.serverEnv);
    f.servers.put(port, b.redirectOutput(f.dir.resolve(port + ".log").toFile()).start());
  }
}
