package dev.leasehold.server.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Operations on the folders of a database and its checkpoints. */
final class Folders {
  private Folders() {}

  static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** Moves a folder's files into another, durably, and removes the first. */
  static void move(Path from, Path to) throws IOException {
    for (Path file : list(from)) {
      Files.move(file, to.resolve(file.getFileName()));
    }
    sync(to);
    Files.delete(from);
  }

  /** Fills a folder with another's files: links to those that never change, copies of the rest. */
  static void share(Path from, Path to, Predicate<Path> immutable) throws IOException {
    for (Path file : list(from)) {
      if (immutable.test(file)) {
        Files.createLink(to.resolve(file.getFileName()), file);
      } else {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
  }

  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
