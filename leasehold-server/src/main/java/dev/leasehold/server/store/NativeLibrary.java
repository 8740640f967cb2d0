package dev.leasehold.server.store;

import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library, which must first be unpacked where programs may run. */
final class NativeLibrary {
  private static final String VARIABLE = "ROCKSDB_SHAREDLIB_DIR";

  private static boolean loaded;

  private NativeLibrary() {}

  /**
   * Containers often make the temporary folder read-only or noexec, and then the shard's is used.
   */
  static synchronized void load(Path shardFolder) throws IOException {
    if (loaded) {
      return;
    }
    String first = System.getenv().getOrDefault(VARIABLE, System.getProperty("java.io.tmpdir"));
    List<String> failures = new ArrayList<>();
    for (Path parent : List.of(Path.of(first), shardFolder.toAbsolutePath())) {
      try {
        loadIn(parent);
        loaded = true;
        return;
      } catch (IOException | UnsatisfiedLinkError e) {
        failures.add(parent + " (" + e + ")");
      }
    }
    throw new IOException(
        "RocksDB's library could not be unpacked and run in %s. Set %s to a folder that is writable and not mounted noexec"
            .formatted(String.join(" or ", failures), VARIABLE));
  }

  /** RocksDB would delete its copy only at a clean exit, so each crash would leave one. */
  private static void loadIn(Path parent) throws IOException {
    Path unpacked = Files.createTempDirectory(parent, "leasehold-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
    } finally {
      Folders.delete(unpacked);
    }
    RocksDB.loadLibrary();
  }
}
