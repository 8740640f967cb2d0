package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Holds the public API to that of the last release, which is listed in {@code api/released.txt}. A
 * change that can break a program must be named in {@code api/changed.txt}, with its reason. At a
 * release, {@code target/api.txt} replaces the first file, and the second is emptied.
 */
class PublicApiTest {
  /** Only the library implements these, so a new method in one breaks no documented program. */
  private static final Set<String> IMPLEMENTED_BY_THE_LIBRARY =
      Set.of(
          "dev.leasehold.Leasehold",
          "dev.leasehold.Table",
          "dev.leasehold.AsyncTable",
          "dev.leasehold.Cell",
          "dev.leasehold.Cells");

  @Test
  void nothingThatWasReleasedHasChangedUnannounced() throws IOException {
    List<Path> modules =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> entry.contains("leasehold-"))
            .map(Path::of)
            .filter(Files::exists)
            .toList();
    Set<String> current = PublicApi.of(modules);
    Files.write(Path.of("target", "api.txt"), current);
    assertThat(breaks(read("released.txt"), current))
        .as("changes to the released API, against those in api/changed.txt")
        .containsExactlyInAnyOrderElementsOf(read("changed.txt"));
  }

  @Test
  void aRemovalOrANewDutyOfImplementersIsABreakAndAnAdditionIsNot() {
    Set<String> released =
        Set.of(
            "A: public void gone()",
            "A: public abstract void eased()",
            "A: public final void opened()");
    Set<String> current =
        Set.of(
            "A: public default void eased()",
            "A: public void opened()",
            "A: public void added()",
            "A: public abstract void duty()",
            "B: public abstract void fresh()");
    assertThat(breaks(released, current))
        .containsExactly("- A: public void gone()", "+ A: public abstract void duty()");
  }

  private static List<String> breaks(Set<String> released, Set<String> current) {
    Set<String> types = released.stream().map(PublicApiTest::typeOf).collect(Collectors.toSet());
    Stream<String> removed =
        released.stream()
            .filter(line -> !current.contains(line))
            .filter(line -> !current.contains(line.replace(" abstract ", " default ")))
            .filter(line -> !current.contains(line.replace(" final ", " ")))
            .map(line -> "- " + line);
    Stream<String> duties =
        current.stream()
            .filter(
                line ->
                    line.contains(" abstract ") && line.contains("(") && !released.contains(line))
            .filter(
                line ->
                    types.contains(typeOf(line))
                        && !IMPLEMENTED_BY_THE_LIBRARY.contains(typeOf(line)))
            .map(line -> "+ " + line);
    return Stream.concat(removed, duties).toList();
  }

  private static String typeOf(String line) {
    return line.substring(0, line.indexOf(':'));
  }

  private static Set<String> read(String file) throws IOException {
    return Files.readAllLines(Path.of("api", file)).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
