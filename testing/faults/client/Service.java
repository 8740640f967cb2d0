import dev.leasehold.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/**
 * A helper: a member in a process of its own, which answers one line for each line that it is sent.
 */
class Service implements AutoCloseable {
  static final String COORDINATOR = Rig.addr(0);
  final Process process;
  final BufferedReader out;
  final PrintStream in;

  /** Starts the class's main with the arguments, and waits until it has joined. */
  Service(Class<?> main, String... args) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "java",
                "-Xmx512m",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                Rig.CP,
                main.getName()));
    command.addAll(List.of(args));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    out = new BufferedReader(new InputStreamReader(process.getInputStream()));
    in = new PrintStream(process.getOutputStream(), true);
    if (!"joined".equals(out.readLine())) throw new IOException(main + " did not start");
  }

  String ask(String line) throws IOException {
    in.println(line);
    return Objects.requireNonNull(out.readLine(), "the process has ended");
  }

  void signal(String name) {
    Rig.sh("kill -" + name + " " + process.pid());
  }

  @Override
  public void close() throws InterruptedException {
    in.close();
    if (!process.waitFor(15, TimeUnit.SECONDS)) process.destroyForcibly();
  }

  static Leasehold join(Procedure<?, ?>... procedures) {
    return Leasehold.builder().coordinators(COORDINATOR).register(procedures).start();
  }

  /** The other process's side. */
  static void serve(Leasehold member, Function<String, Object> answer) throws IOException {
    System.out.println("joined");
    BufferedReader lines = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = lines.readLine()) != null; ) {
      String asked = line;
      System.out.println(outcome(() -> answer.apply(asked)));
    }
    member.close();
    System.exit(0);
  }

  /** Returns what a call returned, or the name and message of what it threw. */
  static String outcome(Callable<?> call) {
    try {
      return String.valueOf(call.call());
    } catch (Exception e) {
      Throwable t = e;
      while ((t instanceof CompletionException || t instanceof ExecutionException)
          && t.getCause() != null) t = t.getCause();
      return t.getClass().getSimpleName()
          + ": "
          + String.valueOf(t.getMessage()).replace('\n', ' ');
    }
  }

  /**
   * Starts a coordinator and a shard, runs the check, and exits with 1 if it found the fault, 0 if
   * not, and 2 if it could not run.
   */
  static void check(Callable<Boolean> findsFault) {
    checkAfterUpgrade(null, null, null, findsFault);
  }

  /** The same, after a build and the servers have run on a release's jars, if there are any. */
  static void checkAfterUpgrade(
      String jars, Class<?> build, String argument, Callable<Boolean> findsFault) {
    int code = 2;
    try {
      Rig rig = new Rig(jars == null ? Rig.CP : jars, 1, 1, 240).up();
      if (jars != null) {
        String path = Rig.CP.split(":")[0] + ":" + jars;
        if (new ProcessBuilder("java", "-cp", path, build.getName(), argument)
                .inheritIO()
                .start()
                .waitFor()
            != 0) throw new IllegalStateException("the old build failed");
        rig.upgrade();
      }
      code = findsFault.call() ? 1 : 0;
      System.out.println(code == 1 ? "FAULT" : "ok");
    } catch (Throwable e) {
      e.printStackTrace();
    }
    System.exit(code);
  }
}
