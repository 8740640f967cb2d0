package dev.leasehold.server.config;

import dev.leasehold.server.disk.DiskFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Reads, changes and writes a cluster file while no other command does. */
final class FileEdit {
  private FileEdit() {}

  /**
   * An edit replaces the file, so the lock is on another beside it. That lock keeps out only other
   * processes, which is why this is synchronized too.
   */
  static synchronized ClusterFile apply(Path file, UnaryOperator<ClusterFile> change)
      throws IOException {
    Path real = file.toRealPath();
    try (FileChannel lock =
        DiskFiles.openLock(real.resolveSibling(real.getFileName() + ".lock"), real)) {
      lock.lock();
      ClusterFile before = ClusterFile.read(file);
      ClusterFile after = change.apply(before);
      DiskFiles.replace(
          real, changed(Files.readString(real), before.settings(), after.settings()), real);
      return after;
    } catch (FileSystemException e) {
      throw new IOException(
          "%s cannot be changed: %s. Run this command on a copy in a folder that you can write to, and then put that in its place"
              .formatted(file, Objects.requireNonNullElse(e.getReason(), "Permission denied")),
          e);
    }
  }

  private static String changed(String typed, Map<String, String> old, Map<String, String> wanted)
      throws IOException {
    String text = typed;
    for (Map.Entry<String, String> setting : wanted.entrySet()) {
      if (!old.containsKey(setting.getKey()) && !new SettingsText(text).has(setting.getKey())) {
        text = SettingsText.append(text, setting.getKey(), setting.getValue());
      } else if (!setting.getValue().equals(old.get(setting.getKey()))) {
        text = SettingsText.change(text, setting.getKey(), setting.getValue());
      }
    }
    return text;
  }
}
