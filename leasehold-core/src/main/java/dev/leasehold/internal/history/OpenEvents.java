package dev.leasehold.internal.history;

import dev.leasehold.RequestId;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.Key;
import java.util.LinkedHashMap;
import java.util.Map;

/** The events that wait for a key's next commit, by their topics. */
final class OpenEvents {
  private final Map<String, EventBody> topics = new LinkedHashMap<>(2);

  private final int slashesInTable;
  private final int slashesInId;

  OpenEvents(Key key) {
    slashesInTable = slashesIn(key.table());
    slashesInId = slashesInTable + 1 + slashesIn(key.name());
  }

  private static int slashesIn(String name) {
    int count = 0;
    for (int at = name.indexOf('/'); at >= 0; at = name.indexOf('/', at + 1)) {
      count++;
    }
    return count;
  }

  /**
   * An event's id has its table and key, joined by a slash, and its time. If the names have slashes
   * of their own, the time's remainder says which one joins them, so that two keys never share an
   * id.
   */
  void add(String topic, long nowMillis, RequestId request, byte[] event) {
    long timeMillis = nowMillis + Math.floorMod(slashesInTable - nowMillis, slashesInId);
    topics.computeIfAbsent(topic, unused -> new EventBody()).add(timeMillis, request, event);
  }

  Commit.Write attachTo(Commit.Write write) {
    Commit.Write sealed = write;
    for (Map.Entry<String, EventBody> topic : topics.entrySet()) {
      sealed = sealed.with(topic.getValue().publishIn(Feeds.eventsOf(topic.getKey())));
    }
    return sealed;
  }
}
