import dev.leasehold.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;

/**
 * A helper: a service in Kotlin, compiled from its text, in a process of its own. Its function
 * open(member) opens its tables. Each member also serves HTTP, and answers lines with
 * answer(member, words).
 */
class KotlinGame {
  private static final String HEAD =
      """
      @file:JvmName("Game")
      import dev.leasehold.*
      """;
  private static final String MAIN =
      """

      fun main(args: Array<String>) {
        val member = Leasehold.builder().coordinators(args[1]).register(*procedures).start()
        open(member)
        dev.leasehold.http.LeaseholdHttp.start(member, "127.0.0.1:" + args[2])
        println("listening")
        generateSequence(::readLine).forEach {
          println("= " + try { answer(member, it.split(" ")) } catch (e: Exception) { "$e".replace('\\n', ' ') })
        }
      }
      """;

  private static int nextPort = 7480;

  final Served http;
  private int answers;

  KotlinGame(Rig rig, String source) throws Exception {
    int port = nextPort++;
    Path folder = Files.createTempDirectory("build");
    Path file = Files.writeString(folder.resolve("Game.kt"), HEAD + source + MAIN);
    Path library = jar("kotlin-stdlib-2.1.0");
    String compiler = library.toString();
    for (String name :
        List.of(
            "kotlin-compiler-embeddable-2.1.0",
            "kotlin-daemon-embeddable-2.1.0",
            "kotlin-script-runtime-2.1.0",
            "kotlin-reflect-1.6",
            "kotlinx-coroutines-core-jvm",
            "trove4j",
            "annotations-13")) compiler += ":" + jar(name);
    String path = library + ":" + Served.classPath();
    List<String> command = new ArrayList<>(List.of("java", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-cp", compiler, "org.jetbrains.kotlin.cli.jvm.K2JVMCompiler"));
    command.addAll(List.of("-no-stdlib", "-nowarn", "-jvm-target", "17"));
    command.addAll(List.of("-cp", path, "-d", "" + folder, "" + file));
    Served.need(new ProcessBuilder(command).inheritIO().start().waitFor() == 0, "it compiles");
    http = new Served(rig, folder + ":" + path, "Game", port, "-Xmx512m");
  }

  /** Uses the compiler that building testing/compatibility puts in Maven's local repository. */
  private static Path jar(String name) throws IOException {
    Path all = Path.of(System.getenv("REPOSITORY"), "org/jetbrains");
    try (var files = Files.walk(all)) {
      Optional<Path> found =
          files.filter(file -> file.getFileName().toString().matches(name + ".*\\.jar")).findAny();
      Served.need(found.isPresent(), "testing/compatibility has been built, to get " + name);
      return found.get();
    }
  }

  String ask(String line) throws IOException {
    http.process.getOutputStream().write((line + "\n").getBytes());
    http.process.getOutputStream().flush();
    for (long end = Rig.now() + 30_000; ; Rig.sleep(20)) {
      List<String> all =
          Files.readAllLines(http.log).stream().filter(each -> each.startsWith("= ")).toList();
      if (all.size() > answers) {
        String answer = all.get(answers++).substring(2);
        Rig.say("Kotlin: " + line + " -> " + answer);
        return answer;
      }
      Served.need(Rig.now() < end, "an answer to " + line);
    }
  }
}
