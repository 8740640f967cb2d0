package dev.leasehold.server.process;

import dev.leasehold.server.disk.DiskFiles;
import dev.leasehold.server.disk.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A server's folder, which one process holds at a time and which serves one purpose for life. */
final class DataFolder implements Closeable {
  private static final String IDENTITY = "identity";
  private static final Set<String> BEFORE_FIRST_USE = Set.of("lock", "identity.next", "lost+found");

  /** Closing any channel to a file would release this process's lock on it, so none is opened. */
  private static final Set<Path> HELD_HERE = ConcurrentHashMap.newKeySet();

  final Path path;
  private final FileChannel lock;

  private DataFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Takes a folder that is empty, or that was last used with the same identity lines. */
  static DataFolder take(Path folder, List<String> identity) throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new IOException(folder + " is a file, not a data folder");
    }
    if (!Files.exists(folder)) {
      // It will hold every value in the clear. A folder that the operator made is left as it is.
      Files.setPosixFilePermissions(
          Folders.create(folder), PosixFilePermissions.fromString("rwx------"));
    }
    Path path = folder.toRealPath();
    if (!Files.exists(path.resolve(IDENTITY))) {
      requireEmpty(path);
    }
    if (!HELD_HERE.add(path)) {
      throw inUse(path);
    }
    FileChannel lock = null;
    try {
      lock = DiskFiles.open(path.resolve("lock"));
      if (lock.tryLock() == null) {
        throw inUse(path);
      }
      check(path, identity);
      return new DataFolder(path, lock);
    } catch (IOException e) {
      if (lock != null) {
        lock.close();
      }
      HELD_HERE.remove(path);
      throw e;
    }
  }

  private static void requireEmpty(Path path) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      if (!files.allMatch(file -> BEFORE_FIRST_USE.contains(file.getFileName().toString()))) {
        throw new IOException(path + " is neither empty nor a Leasehold server's data folder");
      }
    }
  }

  private static void check(Path path, List<String> identity) throws IOException {
    Path file = path.resolve(IDENTITY);
    if (!Files.exists(file)) {
      DiskFiles.replace(file, String.join("\n", identity) + "\n");
    }
    List<String> found = DiskFiles.readText(file).lines().toList();
    for (int i = 0; i < identity.size(); i++) {
      String line = i < found.size() ? found.get(i) : "nothing";
      if (!line.equals(identity.get(i)) && !isGrowth(line, identity.get(i))) {
        throw new IOException(
            "%s was written with %s, but this server has %s. %s."
                .formatted(path, line, identity.get(i), remedy(identity.get(i))));
      }
    }
  }

  /** The folder keeps the size that it began with. The group's log has the present one. */
  private static boolean isGrowth(String written, String wanted) {
    return wanted.equals("replicas=6") && Set.of("replicas=3", "replicas=5").contains(written);
  }

  /** An empty folder would get the server started, but it mends no edit of the cluster file. */
  private static String remedy(String line) {
    return switch (line.substring(0, line.indexOf('='))) {
      case "shards" -> Agreement.SHARDS_REMEDY;
      case "group", "replicas", "directories" ->
          "Give it its own folder. If the cluster file's lines have been changed or reordered, put them back as they were";
      default -> "Give it its own folder, or an empty one";
    };
  }

  private static IOException inUse(Path path) {
    return new IOException(path + " is in use by another server");
  }

  @Override
  public void close() throws IOException {
    if (lock.isOpen()) {
      lock.close();
      HELD_HERE.remove(path);
    }
  }
}
