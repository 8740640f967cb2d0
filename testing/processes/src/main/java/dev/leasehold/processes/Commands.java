package dev.leasehold.processes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds and runs command lines. */
public final class Commands {
  private Commands() {}

  /** Returns the command that runs a class of this build in a new JVM. */
  public static List<String> java(List<String> options, Class<?> main, List<String> arguments) {
    return java(System.getProperty("java.class.path"), options, main, arguments);
  }

  /** Returns the command that runs a class from a class path in a new JVM. */
  public static List<String> java(
      String classPath, List<String> options, Class<?> main, List<String> arguments) {
    return Stream.of(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()),
            options,
            List.of("-cp", classPath, main.getName()),
            arguments)
        .flatMap(List::stream)
        .toList();
  }

  /** Runs a command to its end, and returns what it printed. If it fails, the error holds that. */
  public static String run(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(String.join(" ", command) + " failed:\n" + output);
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Sends a signal, such as STOP or CONT, at one moment to those that have not ended. */
  public static void signal(String signal, List<ProcessHandle> processes) {
    String ids =
        processes.stream()
            .filter(ProcessHandle::isAlive)
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    // It fails only if there is none, or if one has just ended.
    run(List.of("sh", "-c", "kill -" + signal + " " + ids + " || true"));
  }
}
