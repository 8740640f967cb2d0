package dev.leasehold.server.replication.snapshot;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One snapshot on disk, and the checks of its files. */
public final class SnapshotFolder {
  /** The folder within it that the role fills. */
  public static final String STATE = "state";

  final Path root;
  final FileList list;

  SnapshotFolder(Path root, FileList list) {
    this.root = root;
    this.list = list;
  }

  /** Adds the checksums to a folder that a role has just filled. */
  static SnapshotFolder seal(Path root, SnapshotMeta meta, SnapshotCheck role) throws IOException {
    List<String> names =
        sizesIn(root).keySet().stream().filter(n -> !role.checksItself(root.resolve(n))).toList();
    Checksums.write(root, meta, names);
    return new SnapshotFolder(root, new FileList(meta, sizesIn(root)));
  }

  public SnapshotMeta meta() {
    return list.meta();
  }

  /** Returns the file that {@link #meta} was read from. */
  public Path metaFile() {
    return root.resolve(FileList.FILE);
  }

  /** Whether it was taken by 0.7.0 or later. If not, nothing vouches for its {@link #meta}. */
  public boolean hasChecksums() {
    return list.sizes().containsKey(Checksums.FILE);
  }

  /**
   * Checks that the listed files are there and no others, and all but those that check themselves.
   */
  void check() throws IOException {
    Map<String, Long> found = sizesIn(root);
    for (Map.Entry<String, Long> listed : list.sizes().entrySet()) {
      if (!listed.getValue().equals(found.remove(listed.getKey()))) {
        throw cutShort(listed.getKey());
      }
    }
    if (!found.isEmpty()) {
      throw new DamagedDiskException(
          "The snapshot file " + metaFile() + " does not list " + found.keySet());
    }
    if (hasChecksums()) {
      Checksums.check(root, meta());
    }
  }

  DamagedDiskException cutShort(String name) {
    return new DamagedDiskException(
        "The snapshot file %s/%s is cut short or missing, or %s is damaged"
            .formatted(root, name, FileList.FILE));
  }

  /** Reads and checks every byte. */
  void checkWhole(SnapshotCheck role) throws IOException {
    check();
    role.checkSnapshot(root.resolve(STATE));
    for (String name : list.sizes().keySet()) {
      if (role.checksItself(root.resolve(name))) {
        role.checkFile(root.resolve(name));
      }
    }
  }

  /** Returns the size of each file in a snapshot's folder, but for its list of them. */
  public static Map<String, Long> sizesIn(Path root) throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(path -> !Files.isDirectory(path)).toList()) {
        sizes.put(root.relativize(path).toString(), Files.size(path));
      }
    }
    sizes.remove(FileList.FILE);
    return sizes;
  }
}
