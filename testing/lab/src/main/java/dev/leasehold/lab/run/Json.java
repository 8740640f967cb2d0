package dev.leasehold.lab.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.lab.load.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The lab's JSON files. */
final class Json {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private Json() {}

  static void write(Path file, Object content) throws IOException {
    Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), content);
  }

  static <T> T read(Path file, Class<T> type) throws IOException {
    return MAPPER.readValue(file.toFile(), type);
  }

  /** Writes a run's figures, if a file was asked for. */
  static void writeResult(
      @Nullable Path file,
      World world,
      String backend,
      boolean tuned,
      Findings findings,
      Map<String, Object> figures)
      throws IOException {
    if (file != null) {
      Map<String, Object> all = new LinkedHashMap<>();
      all.put("format", 1);
      all.put("workload", world.workload().toString());
      all.put("backend", backend);
      all.put("tuned", tuned);
      all.put("members", world.members());
      all.put("keys", world.keys());
      all.put("live_keys", world.firstExtra());
      all.put("ids_percent", world.idPercent());
      all.put("seed", world.seed());
      all.putAll(findings.fields());
      all.putAll(figures);
      write(file, all);
    }
  }
}
