package dev.leasehold.server.inspect;

import dev.leasehold.Table;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A changed file would count as a new import, and be written whole. So while an import is
 * unfinished, a key that is named after its path and its name holds its identity.
 */
final class ImportGuard {
  private final Table<byte[]> marks;
  private final Path file;
  private final String name;
  private final byte[] identity;
  private final String key;

  /** Releases up to 0.9.1 used the key of the import with no name for all names. */
  private final List<String> keys;

  /** The identity is the name, a line break and the file's digest. */
  ImportGuard(Table<byte[]> marks, String table, Path file, String name, String identity) {
    this.marks = marks;
    this.file = file;
    this.name = name;
    this.identity = identity.getBytes(StandardCharsets.UTF_8);
    String path = file.toAbsolutePath().normalize().toString();
    String nameless = table + "/" + ImportFile.digestOf(path);
    key = name.isEmpty() ? nameless : table + "/" + ImportFile.digestOf(path + "\0" + name);
    keys = Stream.of(key, nameless).distinct().toList();
  }

  void requireSameFile() throws IOException {
    for (byte[] begun : MemberCommand.patiently(() -> marks.getAll(keys)).values()) {
      if (new String(begun, StandardCharsets.UTF_8).startsWith(name + "\n")
          && !Arrays.equals(begun, identity)) {
        throw new IOException(
            "An import from "
                + file
                + " into this table is unfinished, and the file has changed since. Put it back as it"
                + " was to go on, or give a new --name to write all of its lines");
      }
    }
  }

  void begin() {
    marks.put(key, identity);
  }

  void end() {
    MemberCommand.patiently(() -> marks.getAll(keys))
        .forEach(
            (each, begun) -> {
              if (Arrays.equals(begun, identity)) {
                marks.delete(each);
              }
            });
  }
}
