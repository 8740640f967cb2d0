package dev.leasehold.localpostgres;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;

/** Starts a long-running process, so that whoever supplies this can measure it and end it. */
@FunctionalInterface
public interface Launcher {
  Process start(String name, List<String> command) throws IOException;

  /** Returns one that starts a plain child process, with its output in {@code NAME.log}. */
  static Launcher loggingTo(Path folder) {
    return (name, command) ->
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(folder.resolve(name + ".log").toFile()))
            .start();
  }
}
