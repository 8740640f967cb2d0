package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * Generates and compiles models from seeds. Each has an old build and a new one, in which classes
 * have further fields, whose names start with x. Class {@code C0} is a key's value.
 */
final class Models {
  private static final int CLASSES = 4;
  private static final List<String> SCALARS =
      List.of(
          "long",
          "int",
          "double",
          "boolean",
          "String",
          "String",
          "Long",
          "byte[]",
          "UUID",
          "java.time.Instant",
          "java.time.DayOfWeek",
          "java.math.BigDecimal",
          "Optional<String>",
          "Set<Integer>",
          "Map<String, Double>",
          "List<List<String>>");
  private static final List<String> HOLDERS =
      List.of("%s", "List<%s>", "List<%s>", "Map<String, %s>", "Optional<%s>", "Box<%s>");

  private Models() {}

  /** Returns a loader of the classes {@code Old<seed>} and {@code New<seed>}. */
  static URLClassLoader compile(Path folder, int firstSeed, int seeds) throws IOException {
    Map<String, String> sources = new TreeMap<>();
    for (int seed = firstSeed; seed < firstSeed + seeds; seed++) {
      for (String build : List.of("Old", "New")) {
        sources.put(build + seed, source(build, seed));
      }
    }
    return compile(folder, sources);
  }

  /** Returns a loader of some classes, given their sources by name. */
  static URLClassLoader compile(Path folder, Map<String, String> sources) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", folder.toString()));
    for (Map.Entry<String, String> source : sources.entrySet()) {
      Path file = folder.resolve(source.getKey() + ".java");
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return new URLClassLoader(new URL[] {folder.toUri().toURL()}, Models.class.getClassLoader());
  }

  static String source(String build, int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    // Every other model is of plain records, which have a binding of their own.
    boolean plain = seed % 2 == 1;
    List<String> scalars =
        SCALARS.stream().filter(t -> !plain || !t.matches(".*(Optional|Decimal).*")).toList();
    List<String> holders = plain ? HOLDERS.subList(0, 4) : HOLDERS;
    StringBuilder source = new StringBuilder("import java.util.*;\n");
    source.append("public class ").append(build).append(seed).append(" {\n");
    source.append("public record Box<T>(int size, T content) {}\n");
    source.append("public sealed interface Any permits C2, C3 {}\n");
    for (int i = 0; i < CLASSES; i++) {
      List<String> fields = new ArrayList<>(List.of("int count"));
      for (int n = random.nextInt(3); n > 0; n--) {
        fields.add(pick(random, scalars) + " s" + n);
      }
      for (int n = i == 0 ? 3 : i == CLASSES - 1 ? 0 : random.nextInt(2); n > 0; n--) {
        int inner = i + 1 + random.nextInt(CLASSES - i - 1);
        String held = !plain && i < 2 && random.nextInt(4) == 0 ? "Any" : "C" + inner;
        fields.add(pick(random, holders).formatted(held) + " h" + n);
      }
      for (int n = random.nextInt(3); n > 0; n--) {
        String added = pick(random, scalars) + " x" + n;
        int at = random.nextInt(3);
        if (build.equals("New")) {
          fields.add(Math.min(at, fields.size()), added);
        }
      }
      String parent = i >= 2 ? " implements Any" : "";
      source.append(
          plain || random.nextInt(3) > 0
              ? "public record C%d(%s)%s {}\n".formatted(i, String.join(", ", fields), parent)
              : "public static final class C%d%s { %s }\n".formatted(i, parent, asFields(fields)));
    }
    return source.append("}\n").toString();
  }

  private static String asFields(List<String> fields) {
    return fields.stream()
        .map(f -> "public " + f + (f.startsWith("Optional") ? " = Optional.empty();" : ";"))
        .collect(Collectors.joining(" "));
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
