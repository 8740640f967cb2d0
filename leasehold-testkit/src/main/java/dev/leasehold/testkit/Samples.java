package dev.leasehold.testkit;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.value.Sameness;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.Range;
import dev.leasehold.internal.version.VersionedCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes that each version of a codec has written for some values, and fails a test once
 * they no longer decode to those values. That catches a wrong migration, and a change to a
 * serializer that has come without a new version. Commit the files with your code.
 *
 * <pre>{@code
 * Samples.check(Path.of("src/test/samples/player"), PLAYER, Map.of("rich", new Player("Ada", new Wallet(100))));
 * }</pre>
 */
public final class Samples {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]+");
  private static final Pattern FILE = Pattern.compile("(" + NAME + ")\\.v(\\d{1,7})");

  private Samples() {}

  /**
   * Checks the saved samples, and then saves each value that has none of the newest version, as
   * {@code NAME.vN}. A codec without versions has version 0. It passes over the samples of a
   * version whose migration has been dropped.
   *
   * @param values in today's classes, by their names. Each is what its older samples must read as
   * @throws AssertionError if a sample reads as anything else, has no value, or is of a later
   *     version
   */
  public static <V> void check(Path folder, Codec<V> codec, Map<String, ? extends V> values) {
    for (String name : values.keySet()) {
      if (!NAME.matcher(name).matches()) {
        throw new IllegalArgumentException(
            "A sample's name has letters, digits, dashes and underscores, unlike '" + name + "'");
      }
    }
    Range range = codec instanceof VersionedCodec<V> versioned ? versioned.range : Range.NONE;
    try {
      List<String> problems = new ArrayList<>();
      for (Path file : filesIn(Files.createDirectories(folder))) {
        Matcher sample = FILE.matcher(String.valueOf(file.getFileName()));
        if (sample.matches() && Integer.parseInt(sample.group(2)) >= range.oldest()) {
          String problem = problemOf(Files.readAllBytes(file), codec, values.get(sample.group(1)));
          problems.addAll(problem == null ? List.of() : List.of(file + " " + problem));
        }
      }
      if (!problems.isEmpty()) {
        throw new AssertionError(
            String.join("\n", problems)
                + "\nStored data would be misread in the same way. Mend the migration, or declare"
                + " a new version for the change. Do not replace a sample.");
      }
      for (Map.Entry<String, ? extends V> each : values.entrySet()) {
        Path file = folder.resolve(each.getKey() + ".v" + range.newest());
        if (!Files.exists(file)) {
          Files.write(file, Objects.requireNonNull(Value.encode(codec, each.getValue()).bytes()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  private static <V> @Nullable String problemOf(byte[] saved, Codec<V> codec, @Nullable V value) {
    if (value == null) {
      return "has no value of its name to be compared with.";
    }
    try {
      String difference = Sameness.difference(codec, value, Value.of(saved).decodeWhole(codec));
      return difference == null
          ? null
          : "no longer reads as its value: " + value.getClass().getName() + difference;
    } catch (CodecException e) {
      return "cannot be read. " + e.getMessage();
    }
  }
}
