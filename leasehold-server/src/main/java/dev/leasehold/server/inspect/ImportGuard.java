package dev.leasehold.server.inspect;

import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.internal.api.FarKeys;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A changed file would count as a new import, and be written whole. So while an import is
 * unfinished, a key that is named after its path and its name holds its identity. It has two
 * copies, since its loss would make the import look ended.
 */
final class ImportGuard {
  private static final int PAGE_KEYS = 10_000;

  private final Table<byte[]> marks;
  private final String prefix;
  private final Path file;
  private final String name;
  private final byte[] identity;
  private final String path;
  private final List<String> ownKeys;

  /** Releases up to 0.9.1 used the key of the import with no name for all names. */
  private final List<String> keys;

  /** The identity is the name, a line break and the file's digest. */
  ImportGuard(Table<byte[]> marks, String table, Path file, String name, String identity) {
    this.marks = marks;
    this.file = file;
    this.name = name;
    this.identity = identity.getBytes(StandardCharsets.UTF_8);
    path = file.toAbsolutePath().normalize().toString();
    prefix = table + "/";
    String key = keyFor(name);
    List<String> copies = FarKeys.from(new Key(marks.name(), key), key + "/guard");
    ownKeys = Stream.concat(Stream.of(key), copies.stream()).toList();
    keys = Stream.concat(ownKeys.stream(), Stream.of(keyFor(""))).distinct().toList();
  }

  private String keyFor(String importName) {
    return prefix + ImportFile.digestOf(importName.isEmpty() ? path : path + "\0" + importName);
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
    byte[] earlier = name.isEmpty() ? marks.get(keyFor("")) : null;
    if (earlier != null) {
      // It may be of a named import that a release up to 0.9.1 left unfinished.
      String text = new String(earlier, StandardCharsets.UTF_8);
      marks.put(keyFor(text.substring(0, Math.max(0, text.lastIndexOf('\n')))), earlier);
    }
    ownKeys.forEach(key -> marks.put(key, identity));
  }

  /** Every release sets the key before its first line, so marks without one are of an ended run. */
  boolean isSet() {
    return !setKeys().isEmpty();
  }

  void end() {
    setKeys().forEach(marks::delete);
  }

  /** Earlier runs may have had the file at other paths. */
  private List<String> setKeys() {
    List<String> found = new ArrayList<>();
    String next = null;
    do {
      String after = next;
      Page<Page.Item<byte[]>> page =
          MemberCommand.patiently(() -> marks.scan(prefix, after, PAGE_KEYS));
      page.items().stream()
          .filter(item -> Arrays.equals(item.value(), identity))
          .map(Page.Item::key)
          .filter(each -> each.substring(prefix.length()).matches("[^/]+(/guard\\d+)?"))
          .forEach(found::add);
      next = page.next();
    } while (next != null);
    return found;
  }
}
