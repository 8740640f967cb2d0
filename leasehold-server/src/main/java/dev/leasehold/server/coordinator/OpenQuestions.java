package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The questions whose answers can still give {@link Assurance}. An answer counts from when its own
 * question was asked, however many have been asked since.
 *
 * @param <T> whom a question is for
 */
final class OpenQuestions<T> {
  record Asked<T>(T whom, long nanos) {}

  private final Env env;
  private final Map<Long, Asked<T>> byCall = new LinkedHashMap<>();

  OpenQuestions(Env env) {
    this.env = env;
  }

  /** Returns the number of a new question. */
  long ask(T whom) {
    long now = env.clock().nanos();
    Iterator<Asked<T>> oldestFirst = byCall.values().iterator();
    while (oldestFirst.hasNext() && now - oldestFirst.next().nanos >= Timing.REBUILD_GAP_NANOS) {
      oldestFirst.remove();
    }
    long call = env.random().nextLong(Long.MAX_VALUE);
    byCall.put(call, new Asked<>(whom, now));
    return call;
  }

  @Nullable Asked<T> find(long call) {
    return byCall.get(call);
  }
}
