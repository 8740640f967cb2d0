package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Leasehold;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.File;
import java.lang.module.ModuleDescriptor;
import java.lang.module.ModuleFinder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A user's program, in a JVM with no flags and with only the library's own dependencies. */
class PackagingTest {
  private static final String SOURCES = "src/test/resources/game-module/";
  private static final String RESULT =
      "Purse[gold=200, items=[sword], opened=1970-01-01T00:00:00Z]";

  @TempDir Path folder;

  @Test
  void itRunsOnTheModulePathWithNoWarning() throws Exception {
    assertThat(run("--module-path", "--module=game/game.Main")).isEqualToIgnoringNewLines(RESULT);
  }

  @Test
  void itRunsOnTheClassPathWithNoWarning() throws Exception {
    assertThat(run("--class-path", "game.Main")).isEqualToIgnoringNewLines(RESULT);
  }

  @Test
  void onlyTheApiIsExported() throws Exception {
    Path library =
        Path.of(Leasehold.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    ModuleDescriptor module =
        ModuleFinder.of(library).find("dev.leasehold").orElseThrow().descriptor();

    assertThat(module.exports().stream().filter(e -> !e.isQualified()).map(e -> e.source()))
        .containsExactlyInAnyOrder("dev.leasehold", "dev.leasehold.store");
  }

  private String run(String pathOption, String main) throws Exception {
    String library =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> entry.matches(".*\\W(leasehold-core|jackson|asm|slf4j|jspecify)\\W.*"))
            .collect(Collectors.joining(File.pathSeparator));
    String classes = folder.resolve("classes").toString();
    assertThat(
            Jvm.run(
                folder,
                "javac",
                "-p",
                library,
                "-d",
                classes,
                SOURCES + "module-info.java",
                SOURCES + "game/Main.java"))
        .isEmpty();

    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      return Jvm.run(
              folder,
              "java",
              pathOption,
              library + File.pathSeparator + classes,
              main,
              cluster.coordinators())
          .replaceAll("(?m)^\\[.*\\] INFO dev\\.leasehold.*$", "");
    }
  }
}
