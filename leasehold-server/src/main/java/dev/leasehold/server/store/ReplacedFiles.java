package dev.leasehold.server.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The files that {@link FullMerges} have replaced. A snapshot shares them with the database, so
 * they take their room on the disk for as long as it lasts.
 */
final class ReplacedFiles {
  private final SlowDeleter deleter;

  /** The deleter's link to each file, by the file's name in the database. */
  private final Map<Path, Path> links = new HashMap<>();

  ReplacedFiles(SlowDeleter deleter) {
    this.deleter = deleter;
  }

  /** Hears of the files that a merge is about to read. */
  void add(List<Path> files) throws IOException {
    for (Path file : files) {
      Path link = deleter.link(file);
      if (link != null) {
        links.put(file, link);
      }
    }
  }

  /** Hears of those that the merge has left in the database. */
  void remove(List<Path> files) {
    files.forEach(links::remove);
  }

  /** Returns the size of those that a snapshot still keeps. */
  long keptBytes() throws IOException {
    long bytes = 0;
    for (var each = links.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Path, Path> file = each.next();
      long kept = keptBytes(file.getKey(), file.getValue());
      if (kept == 0) {
        each.remove();
      }
      bytes += kept;
    }
    return bytes;
  }

  private static long keptBytes(Path file, Path link) throws IOException {
    try {
      // The database may delete its own name a moment after the merge.
      int ownLinks = Files.exists(file) ? 2 : 1;
      return (int) Files.getAttribute(link, "unix:nlink") > ownLinks ? Files.size(link) : 0;
    } catch (NoSuchFileException freed) {
      return 0;
    }
  }
}
