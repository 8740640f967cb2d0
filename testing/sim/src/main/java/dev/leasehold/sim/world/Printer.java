package dev.leasehold.sim.world;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.store.Key;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HexFormat;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Prints messages for a trace, with the content of their arrays. */
public final class Printer {
  private static final int MOST_BYTES = 12;

  private Printer() {}

  public static String print(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      String text = new String(bytes, StandardCharsets.ISO_8859_1);
      if (text.matches("[ -~]*")) {
        return "'" + text.strip() + "'";
      }
      int from = Math.max(0, bytes.length - MOST_BYTES);
      return (from > 0 ? "#.." : "#") + HexFormat.of().formatHex(bytes, from, bytes.length);
    }
    if (value instanceof AppendEntriesRequest append && append.hasData()) {
      return print(append.toBuilder().clearData().clearEntries().build())
          + " entries: "
          + append.getEntriesCount();
    }
    if (value instanceof MessageOrBuilder raft) {
      return value.getClass().getSimpleName() + " " + TextFormat.shortDebugString(raft);
    }
    if (value instanceof Collection<?> items) {
      return items.stream().map(Printer::print).toList().toString();
    }
    if (value instanceof Record fields
        && !(value instanceof Key || value instanceof Address || value instanceof RequestId)) {
      StringJoiner text = new StringJoiner(" ", value.getClass().getSimpleName() + "(", ")");
      for (RecordComponent field : value.getClass().getRecordComponents()) {
        text.add(field.getName() + "=" + print(read(fields, field)));
      }
      return text.toString();
    }
    return String.valueOf(value);
  }

  private static @Nullable Object read(Record owner, RecordComponent field) {
    try {
      var accessor = field.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot read " + field, e);
    }
  }
}
