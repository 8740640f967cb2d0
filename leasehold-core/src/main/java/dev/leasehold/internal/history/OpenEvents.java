package dev.leasehold.internal.history;

import dev.leasehold.RequestId;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Feeds;
import java.util.LinkedHashMap;
import java.util.Map;

/** The events that wait for a key's next commit, by their topics. */
final class OpenEvents {
  private final Map<String, EventBody> topics = new LinkedHashMap<>(2);

  void add(String topic, long timeMillis, RequestId request, byte[] event) {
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
