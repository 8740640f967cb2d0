package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a test's {@code main} in a JVM of its own, for what a JVM settles once. */
public final class OwnJvm {
  private OwnJvm() {}

  public static void assertPasses(Class<?> main, Path folder, String... options) throws Exception {
    Path output = folder.resolve("output");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    Process jvm =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      int status = jvm.waitFor();
      assertThat(status).as(Files.readString(output)).isZero();
    } catch (InterruptedException e) {
      // A timeout's own report would say nothing of what the JVM did.
      System.err.println(Files.readString(output));
      throw e;
    } finally {
      jvm.destroyForcibly();
    }
  }
}
