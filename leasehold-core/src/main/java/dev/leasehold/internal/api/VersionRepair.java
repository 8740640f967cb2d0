package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.migrate.Converters;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionMark;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings bytes from a file or from history into the version that their table stores, so that no
 * repair makes a dropped migration necessary again. A migration waits for it until it is closed.
 */
final class VersionRepair implements AutoCloseable {
  private final ToolAccess cluster;
  private final Subject subject;
  private final IntSupplier written;
  private @Nullable Integer first;
  private @Nullable Converters converters;
  private int convertersVersion;

  VersionRepair(Gate gate, String table, IntSupplier written) {
    cluster = new ToolAccess(List.of(gate));
    subject = Subject.table(table);
    this.written = written;
  }

  /** Returns each value as it is to be stored, or with the reason why it must not be. */
  List<Conversion> convert(List<byte[]> values) {
    if (first == null) {
      cluster.open().noteTool(subject, this, null);
    }
    int version = written.getAsInt();
    first = Objects.requireNonNullElse(first, version);
    cluster.open().noteTool(subject, this, first == version ? first : null);
    List<byte[]> others = values.stream().filter(value -> !isIn(version, value)).toList();
    if (converters == null || convertersVersion != version) {
      converters = new Converters(cluster, subject, version);
      convertersVersion = version;
    }
    Iterator<Conversion> converted =
        (others.isEmpty() ? List.<Conversion>of() : converters.convertOrExplain(others)).iterator();
    List<Conversion> all = new ArrayList<>(values.size());
    values.forEach(value -> all.add(isIn(version, value) ? same(value) : converted.next()));
    return all;
  }

  private static Conversion same(byte[] value) {
    return new Conversion(value, "");
  }

  private static boolean isIn(int version, byte[] value) {
    try {
      return VersionMark.versionOfAny(value) == version;
    } catch (CodecException brokenMark) {
      return false;
    }
  }

  @Override
  public void close() {
    cluster.open().forget(subject, this);
  }
}
