package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.shard.HistoryMessages.HistorySettings;
import dev.leasehold.internal.shard.HistoryMessages.KeepHistory;
import dev.leasehold.internal.shard.HistoryMessages.ListHistory;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistorySetting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** The calls about history that go to all parts of a store, in one round or several. */
final class HistoryCalls {
  /** A way to ask every shard, or any one gateway. */
  @FunctionalInterface
  interface Parts {
    Call callAll(Function<RangeMap, Message> body, Consumer<List<Message>> reply);
  }

  private HistoryCalls() {}

  /** Gives every part a setting, and replies with the newest that any has. */
  static Call set(Parts parts, HistorySetting setting, Consumer<HistorySetting> reply) {
    return parts.callAll(
        map -> new KeepHistory(setting, map),
        answers ->
            reply.accept(
                answers.stream()
                    .flatMap(answer -> settingsIn(answer).stream())
                    .reduce(setting, HistorySetting::newer)));
  }

  /**
   * Replies once all parts list the same settings, and until then passes on those that some lack.
   */
  static Call list(Parts parts, Consumer<List<HistorySetting>> reply) {
    Rounds rounds = new Rounds();
    list(parts, rounds, reply);
    return rounds;
  }

  private static void list(Parts parts, Rounds rounds, Consumer<List<HistorySetting>> reply) {
    rounds.next(
        parts.callAll(
            ListHistory::new,
            answers -> {
              List<HistorySetting> newest = newestIn(answers);
              List<Set<HistorySetting>> held =
                  answers.stream().map(answer -> Set.copyOf(settingsIn(answer))).toList();
              for (HistorySetting setting : newest) {
                if (!held.stream().allMatch(each -> each.contains(setting))) {
                  rounds.next(set(parts, setting, unused -> list(parts, rounds, reply)));
                  return;
                }
              }
              reply.accept(newest);
            }));
  }

  private static List<HistorySetting> newestIn(List<Message> answers) {
    Map<String, HistorySetting> newest = new TreeMap<>();
    for (Message answer : answers) {
      settingsIn(answer).forEach(one -> newest.merge(one.table(), one, HistorySetting::newer));
    }
    return List.copyOf(newest.values());
  }

  private static List<HistorySetting> settingsIn(Message answer) {
    return ((HistorySettings) answer).settings();
  }

  /** A call of several rounds, each of which starts in the reply of the one before. */
  static final class Rounds implements Call {
    private Call current = () -> {};

    void next(Call round) {
      current = round;
    }

    @Override
    public void cancel() {
      current.cancel();
    }
  }
}
