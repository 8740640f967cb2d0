package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.FeedQuery;
import java.util.function.Consumer;

/** The events that one commit of a key has emitted to one topic. */
public final class EventBody extends FeedBody {
  private static final int LIKELY_BYTES = 128;

  /** One event, as its codec encoded it. */
  public record Event(History.Id id, long timeMillis, RequestId request, byte[] bytes) {}

  EventBody() {
    super(LIKELY_BYTES);
  }

  void add(long timeMillis, RequestId request, byte[] event) {
    begin(timeMillis);
    Encodings.putRequestId(out, request);
    Wire.putBytes(out, event);
  }

  /** Reads an entry's events, in their order. */
  public static void read(FeedQuery.Entry entry, Consumer<Event> action) {
    Buffer in = open(entry);
    for (int index = 0; in.isReadable(); index++) {
      History.Id id = new History.Id(entry.version(), index);
      action.accept(
          new Event(id, Wire.getNumber(in), Encodings.getRequestId(in), Wire.getBytes(in)));
    }
  }
}
