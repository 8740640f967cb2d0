package dev.leasehold.internal.shard;

import dev.leasehold.internal.shard.TimerMessages.ReadDueTimers;
import dev.leasehold.internal.shard.TimerMessages.ReadKeyTimers;
import dev.leasehold.internal.shard.TimerMessages.TimersRead;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Call;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads a page of timers, from one part of a store or from several. */
final class TimerCalls {
  private TimerCalls() {}

  static Call read(RemoteStore store, TimerQuery query, Consumer<TimerQuery.Page> reply) {
    if (query instanceof TimerQuery.OfKey ofKey) {
      return store.call(
          ofKey.key(), new ReadKeyTimers(ofKey), answer -> reply.accept(pageIn(answer)));
    }
    TimerQuery.Due due = (TimerQuery.Due) query;
    return store.callAll(
        due.fromPosition(),
        due.toPosition(),
        map -> new ReadDueTimers(due, map),
        answers ->
            reply.accept(merge(answers.stream().map(TimerCalls::pageIn).toList(), due.limit())));
  }

  private static TimerQuery.Page pageIn(Message answer) {
    return ((TimersRead) answer).page();
  }

  /** The page ends where the first of the shards stopped looking. */
  private static TimerQuery.Page merge(List<TimerQuery.Page> parts, int limit) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    NavigableMap<byte[], Timer> all = new TreeMap<>(Arrays::compareUnsigned);
    parts.forEach(part -> part.timers().forEach(timer -> all.put(placeOf(timer), timer)));
    byte[] end =
        parts.stream()
            .map(TimerQuery.Page::next)
            .filter(Objects::nonNull)
            .min(Arrays::compareUnsigned)
            .orElse(null);
    List<Timer> timers = List.copyOf((end == null ? all : all.headMap(end, true)).values());
    return timers.size() > limit
        ? new TimerQuery.Page(timers.subList(0, limit), placeOf(timers.get(limit - 1)))
        : new TimerQuery.Page(timers, end);
  }

  private static byte[] placeOf(Timer timer) {
    return Wire.toBytes(
        out -> TimerForm.putPlace(out, timer.dueMillis(), timer.key(), timer.name()));
  }
}
