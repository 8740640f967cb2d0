package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.StoredFields;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.store.Scan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes one field from a table's values while the game runs. What the field holds is on disk
 * before it is removed, and the rest of each value is changed by nobody but the game.
 */
final class Retirement {
  private static final int KEYS_AT_ONCE = 256;

  private record Found(String key, byte[] value, @Nullable Instant expires) {}

  private interface Step {
    void take(List<Found> batch) throws IOException;
  }

  private final Leasehold member;
  private final Table<byte[]> table;
  private final SchemaEntry entry;
  private final String path;
  private final boolean isInLists;
  private final RetiredTimers timers;
  private final List<String> skipped = new ArrayList<>();

  Retirement(Leasehold member, String table, SchemaEntry entry, String path, boolean isInLists) {
    this.member = member;
    this.table = member.table(table, Codecs.raw());
    this.entry = entry;
    this.path = path;
    this.isInLists = isInLists;
    timers = new RetiredTimers(member.timers(), entry, path);
  }

  /** Returns the keys that keep the field, since a set of theirs might lose an element. */
  List<String> skipped() {
    return skipped;
  }

  /** Returns how many waiting timers have been found that may have the field. */
  long timers() {
    return timers.count();
  }

  long count() throws IOException {
    timers.saveTo(OutputStream.nullOutputStream());
    return scan(batch -> {});
  }

  /** Returns from how many keys it has removed the field. */
  long run(Path file) throws IOException {
    Path timersFile = Path.of(file + ".timers");
    if (Files.exists(timersFile)) {
      throw new FileAlreadyExistsException(timersFile.toString());
    }
    long keys;
    try (FileChannel saved = create(file)) {
      keys = scan(batch -> remove(batch, saved));
      // While a key keeps the field, those who have read it in part must stay careful.
      if (skipped.isEmpty()) {
        giveUp(timersFile);
        // Finding no key is the sign to roll back, so it must rest on a scan after the hold.
        if (keys == 0 && !entry.rollout().held().contains(path)) {
          keys = scan(batch -> remove(batch, saved));
        }
      }
    }
    if (keys == 0) {
      Files.delete(file);
    }
    return keys;
  }

  /**
   * The hold stops further timers with the field, so the look after it finds them all. A field that
   * has been retired before is given up by the hold itself, so one look comes first.
   */
  private void giveUp(Path timersFile) throws IOException {
    try (FileChannel saved = create(timersFile)) {
      saveTimersAndChange(saved, now -> now.holding(path));
      saveTimersAndChange(saved, now -> now.retiring(path));
    }
    if (timers.count() == 0) {
      Files.delete(timersFile);
    }
  }

  private void saveTimersAndChange(FileChannel saved, UnaryOperator<SchemaEntry> change)
      throws IOException {
    timers.saveTo(Channels.newOutputStream(saved));
    saved.force(false);
    member
        .table(SchemaEntry.TABLE, Codecs.raw())
        .update(
            table.name(), now -> now == null ? null : change.apply(SchemaEntry.of(now)).toBytes());
  }

  /** Makes a file that only its owner can read, and whose name is durable. */
  static FileChannel create(Path file) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Folders.sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    return FileChannel.open(file, StandardOpenOption.WRITE);
  }

  private long scan(Step step) throws IOException {
    long keys = 0;
    String after = null;
    do {
      String at = after;
      Page<Page.Item<byte[]>> page =
          MemberCommand.patiently(() -> table.scan("", at, Scan.MOST_KEYS));
      List<Found> found =
          page.items().stream()
              .map(item -> new Found(item.key(), item.value(), item.expiresAt().orElse(null)))
              .filter(each -> hasField(each.value))
              .toList();
      keys += found.size();
      found = skipMerging(found);
      for (int i = 0; i < found.size(); i += KEYS_AT_ONCE) {
        step.take(found.subList(i, Math.min(found.size(), i + KEYS_AT_ONCE)));
      }
      after = page.next();
    } while (after != null);
    return keys - skipped.size();
  }

  private List<Found> skipMerging(List<Found> all) {
    List<Found> rest = new ArrayList<>();
    for (Found each : all) {
      if (mergesElements(each.value)) {
        skipped.add(each.key);
      } else {
        rest.add(each);
      }
    }
    return rest;
  }

  private boolean mergesElements(byte[] value) {
    return !isInLists && new StoredFields(entry, value).mergesElementsWithout(path);
  }

  private void remove(List<Found> batch, FileChannel saved) throws IOException {
    save(batch, saved);
    List<CompletableFuture<byte[]>> writes = batch.stream().map(this::removeIfAsSaved).toList();
    List<Found> changed = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      if (hasField(await(writes.get(i)))) {
        changed.add(batch.get(i));
      }
    }
    for (Found each : changed) {
      if (hasField(table.update(each.key, now -> saveAndRemove(each, now, saved)))) {
        skipped.add(each.key);
      }
    }
  }

  /**
   * Takes a key whose field has changed since it was saved. The game's writes wait for an update's
   * function, so none comes between this save and the removal, however busy the key is.
   */
  private byte @Nullable [] saveAndRemove(Found found, byte @Nullable [] now, FileChannel saved) {
    if (now == null || !hasField(now) || mergesElements(now)) {
      return now;
    }
    try {
      save(List.of(new Found(found.key, now, found.expires)), saved);
    } catch (IOException e) {
      throw new UncheckedIOException("The value could not be saved: " + e.getMessage(), e);
    }
    return new StoredFields(entry, now).without(path);
  }

  private synchronized void save(List<Found> all, FileChannel saved) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (Found each : all) {
      JsonLines.write(lines, each.key, each.value, each.expires);
    }
    lines.writeTo(Channels.newOutputStream(saved));
    saved.force(false);
  }

  private boolean hasField(byte @Nullable [] value) {
    return value != null && !setIn(value).isEmpty();
  }

  private CompletableFuture<byte[]> removeIfAsSaved(Found found) {
    List<String> saved = setIn(found.value);
    return table
        .async()
        .update(
            found.key,
            now ->
                now != null && setIn(now).equals(saved) && !mergesElements(now)
                    ? new StoredFields(entry, now).without(path)
                    : now);
  }

  private List<String> setIn(byte[] value) {
    StoredFields fields = new StoredFields(entry, value);
    if (fields.hides(path)) {
      throw new IllegalArgumentException(
          "Stored objects do not name the subtype on the way to "
              + path
              + ". Deploy a build that lists the field in @Retired. What it holds is then lost");
    }
    return fields.setAt(path);
  }

  private static byte @Nullable [] await(CompletableFuture<byte[]> write) {
    try {
      return write.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
