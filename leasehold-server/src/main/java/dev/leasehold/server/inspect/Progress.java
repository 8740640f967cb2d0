package dev.leasehold.server.inspect;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.server.disk.DiskFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How far an export or an import has come. It is kept beside the data file until the end, so that
 * the same command goes on from there.
 *
 * @param job all that must be the same for a command to go on
 * @param offset how many of the data file's bytes are done
 * @param after the key at which an export goes on
 */
record Progress(
    int format,
    String job,
    long offset,
    long lines,
    long keys,
    long badLines,
    @Nullable String after) {
  private static final int FORMAT = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  static Progress start(String job) {
    return new Progress(FORMAT, job, 0, 0, 0, 0, null);
  }

  Progress at(
      long newOffset, long newLines, long newKeys, long newBadLines, @Nullable String newAfter) {
    return new Progress(format, job, newOffset, newLines, newKeys, newBadLines, newAfter);
  }

  static Path fileOf(Path data) {
    return data.resolveSibling(data.getFileName() + ".progress");
  }

  /** Returns where an earlier run of this job stopped, or its start. */
  static Progress load(Path data, String job) throws IOException {
    Path file = fileOf(data);
    if (!Files.exists(file)) {
      return start(job);
    }
    try {
      Progress saved = JSON.readValue(Files.readString(file), Progress.class);
      if (saved != null && saved.format == FORMAT && job.equals(saved.job)) {
        return saved;
      }
      throw new IOException(
          file
              + " is of another unfinished job, or the file has changed. Delete it to start from the beginning");
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is damaged. Delete it to start from the beginning", e);
    }
  }

  void save(Path data) throws IOException {
    DiskFiles.replace(fileOf(data).toAbsolutePath(), JSON.writeValueAsString(this) + "\n");
  }
}
