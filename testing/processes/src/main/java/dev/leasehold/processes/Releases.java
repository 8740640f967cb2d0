package dev.leasehold.processes;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Earlier releases, for tests that run their code. */
public final class Releases {
  private Releases() {}

  /**
   * Returns the class path of a release, with its dependencies. The first call in a checkout builds
   * it from the Git history, which takes about a minute.
   *
   * @param version such as "0.7.2". Write it out in the call: {@code testing/check} searches for
   *     such calls and builds those releases first, since its tests have no network.
   */
  public static String classPath(String version) {
    Path script =
        Stream.iterate(Path.of("").toAbsolutePath(), Objects::nonNull, Path::getParent)
            .map(folder -> folder.resolve("testing/jars"))
            .filter(Files::isRegularFile)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("This must run inside a checkout"));
    return Commands.run(List.of(script.toString(), version)).strip();
  }
}
