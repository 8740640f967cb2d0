package dev.leasehold.audit.record;

import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The calls of a run, in a text file for each world and process. */
public final class Records {
  /** Ends a whole line. A process that is killed may leave half of one. */
  private static final String END = " .";

  private final Path folder;
  private final Map<Integer, OutputStream> files = new ConcurrentHashMap<>();

  public Records(Path folder) {
    this.folder = folder;
  }

  /** Adds one of this process's calls. It is not buffered, so it survives {@code kill -9}. */
  public void add(Call call) {
    try {
      files
          .computeIfAbsent(call.request().world(), world -> create(world, call.process()))
          .write((call + END + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a world's calls, of the processes whose number matches a glob. */
  public void read(int world, String processes, Consumer<Call> reader) {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folderOf(world), processes)) {
      for (Path path : paths) {
        try (BufferedReader lines = Files.newBufferedReader(path)) {
          lines
              .lines()
              .filter(line -> line.endsWith(END))
              .forEach(line -> reader.accept(parse(line)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Call parse(String line) {
    return Call.parse(line.substring(0, line.length() - END.length()));
  }

  private OutputStream create(int world, int process) {
    try {
      return new FileOutputStream(folderOf(world).resolve("" + process).toFile(), true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path folderOf(int world) throws IOException {
    return Files.createDirectories(folder.resolve("world-" + world));
  }
}
