package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;

/** Creates the tables and procedures of the scripts beside it, and names a row in them. */
final class Schema {
  private static final int FORMAT = 1;

  private Schema() {}

  /** Makes sure that this cluster may use the database, and returns its lineage. */
  static UUID open(Session session, String clusterId) throws SQLException {
    session.execute(script("schema.sql"));
    int format = session.query(Integer.class, "SELECT format FROM leasehold.store");
    if (format != FORMAT) {
      throw new SQLException(
          "The data has format " + format + ", but this build knows only format " + FORMAT + ".");
    }
    session.execute(script("purge.sql"));
    return session.call(UUID.class, "open", null, clusterId);
  }

  private static String script(String name) {
    try (InputStream in = Objects.requireNonNull(Schema.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Bytes, since text cannot hold NUL. UTF-8 has no byte FF, so that can part the two names. */
  static byte[] keyBytes(Key key) {
    byte[] table = key.table().getBytes(StandardCharsets.UTF_8);
    byte[] name = key.name().getBytes(StandardCharsets.UTF_8);
    byte[] bytes = Arrays.copyOf(table, table.length + 1 + name.length);
    bytes[table.length] = (byte) 0xFF;
    System.arraycopy(name, 0, bytes, table.length + 1, name.length);
    return bytes;
  }

  static byte[] requestBytes(RequestId id) {
    return Wire.toBytes(out -> Encodings.putRequestId(out, id));
  }
}
