package dev.leasehold.postgres;

import dev.leasehold.postgres.BatchedWrite.Brought;
import dev.leasehold.postgres.Session.Named;
import dev.leasehold.store.Attachment.Timers;
import dev.leasehold.store.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** A batch's changes to timers, as {@code commit_4} takes them. */
final class TimerColumns {
  private TimerColumns() {}

  static List<Named> of(List<BatchedWrite> writes) {
    List<Named> columns = new ArrayList<>();
    List<Brought<Timer.Ref>> required = gather(writes, Timers::required);
    if (!required.isEmpty()) {
      Collections.addAll(
          columns,
          new Named("required_commits", Columns.numbers(required, Brought::commit)),
          new Named("required_keys", Columns.bytes(required, Brought::key)),
          new Named("required_names", Columns.texts(required, ref -> ref.item().name())),
          new Named("required_tokens", Columns.numbers(required, ref -> ref.item().token())));
    }
    List<Brought<String>> removed = gather(writes, Timers::removed);
    if (!removed.isEmpty()) {
      Collections.addAll(
          columns,
          new Named("removed_commits", Columns.numbers(removed, Brought::commit)),
          new Named("removed_keys", Columns.bytes(removed, Brought::key)),
          new Named("removed_names", Columns.texts(removed, Brought::item)));
    }
    List<Brought<Timer>> put = gather(writes, Timers::put);
    if (!put.isEmpty()) {
      List<Timer> timers = put.stream().map(Brought::item).toList();
      Collections.addAll(
          columns,
          new Named("timer_commits", Columns.numbers(put, Brought::commit)),
          new Named("timer_keys", Columns.bytes(timers, timer -> Schema.keyBytes(timer.key()))),
          new Named("timer_names", Columns.texts(timers, Timer::name)),
          new Named("timer_tokens", Columns.numbers(timers, Timer::token)),
          new Named("timer_dues", Columns.numbers(timers, Timer::dueMillis)),
          new Named("timer_positions", Columns.numbers(timers, timer -> timer.key().position())),
          new Named("timer_failures", Columns.numbers(timers, Timer::failures)),
          new Named("timer_commands", Columns.texts(timers, Timer::command)),
          new Named("timer_bodies", Columns.bytes(timers, Timer::body)));
    }
    return columns;
  }

  private static <T> List<Brought<T>> gather(
      List<BatchedWrite> writes, Function<Timers, List<T>> kind) {
    return BatchedWrite.gather(
        writes,
        write -> {
          Timers timers = write.timers();
          return timers == null ? List.of() : kind.apply(timers);
        });
  }
}
