import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** A helper: runs one build to its end in a process of its own, on some release. */
class Builds {
  interface Work {
    Object with(Leasehold member) throws Exception;
  }

  static final String NOW = "JARS";
  static final List<String> OPTIONS =
      new ArrayList<>(List.of("-Xmx512m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"));

  /** Takes the variable that has the release's class path, and returns what the build printed. */
  static String run(String jars, Class<?> main, String... args) throws Exception {
    List<String> command = new ArrayList<>(List.of("java"));
    command.addAll(OPTIONS);
    command.addAll(List.of("-cp", Rig.CP.split(":")[0] + ":" + System.getenv(jars)));
    command.add(main.getName());
    command.addAll(List.of(args));
    Path out = Files.createTempFile("build", ".txt");
    Process process = new ProcessBuilder(command).inheritIO().redirectOutput(out.toFile()).start();
    boolean ended = process.waitFor(60, TimeUnit.SECONDS);
    process.destroyForcibly();
    String said = ended ? Files.readString(out).trim() : "no end after 60 s";
    String release = jars.equals(NOW) ? "this release" : jars.substring(5).replace('_', '.');
    Rig.say(main.getSimpleName() + List.of(args) + " on " + release + ": " + said);
    return said;
  }

  /** Ends the program without a verdict if a step before its check went wrong. */
  static void require(String expected, String said) {
    if (!said.equals(expected)) throw new IllegalStateException("expected " + expected);
  }

  /** The other process's side. */
  static void main(Work work) {
    try (Leasehold member = Service.join()) {
      System.out.println(Service.outcome(() -> work.with(member)));
    } catch (LinkageError e) {
      System.out.println(e);
    }
    System.exit(0);
  }
}
