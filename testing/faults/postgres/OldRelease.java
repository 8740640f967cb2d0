import java.io.*;
import java.nio.file.*;
import java.util.*;

/** Gateways and members of an earlier release, as processes of their own. */
class OldRelease {
  private static final String MEMBER =
      """
      import dev.leasehold.*;
      class OldMember {
        public static void main(String[] a) throws Exception {
          var b = Leasehold.builder().coordinators(a[0]);
          if (a.length > 1) b.store(dev.leasehold.postgres.PostgresStore.at(a[1]));
          var t = b.start().table("player", Codecs.string());
          System.out.println("up");
          for (var in = new java.util.Scanner(System.in); in.hasNext(); )
            try { t.put(in.next(), "old"); System.out.println("ok"); }
            catch (RuntimeException e) { System.out.println(e); }
        }
      }
      """;

  static void gateway(Fleet f, int i, String jars, String url) throws Exception {
    ProcessBuilder b =
        new ProcessBuilder(
            Rig.JAVA,
            "-Xmx1g",
            "-cp",
            jars,
            "dev.leasehold.server.Main",
            "server",
            "--config",
            f.dir + "/c.properties",
            "--listen",
            Fleet.gateway(i),
            "--http",
            "" + (9401 + i));
    b.environment().put("LEASEHOLD_POSTGRES_URL", url);
    File log = f.dir.resolve("gateway" + i + ".log").toFile();
    f.gateways[i] =
        b.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(log)).start();
    if (!f.awaitGateway(i, 60)) throw new IllegalStateException(f.log("gateway" + i));
  }

  static Process member(Fleet f, String jars, String... url) throws Exception {
    Path source = Files.writeString(f.dir.resolve("OldMember.java"), MEMBER);
    List<String> c =
        new ArrayList<>(
            List.of(Rig.JAVA, "-Xmx512m", "-cp", jars, source.toString(), Fleet.COORDINATOR));
    c.addAll(List.of(url));
    Process p = new ProcessBuilder(c).redirectError(f.dir.resolve("old.log").toFile()).start();
    if (!"up".equals(p.inputReader().readLine())) throw new IllegalStateException(f.log("old"));
    return p;
  }

  static String put(Process member, String key) throws IOException {
    member.outputWriter().write(key + "\n");
    member.outputWriter().flush();
    return member.inputReader().readLine();
  }
}
