package dev.leasehold.internal.api;

import dev.leasehold.internal.call.HistoryCall;
import dev.leasehold.internal.history.Settings;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.store.Call;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Reads and changes for how long the cluster keeps a table's history, or a feed. */
final class Retention {
  private static final Logger LOG = Logs.of(Retention.class);

  private final Gate gate;
  private final String name;
  private final String subject;

  /**
   * Names a setting.
   *
   * @param name the table's or the feed's
   * @param subject what an error calls that which is kept
   */
  Retention(Gate gate, String name, String subject) {
    this.gate = gate;
    this.name = name;
    this.subject = subject;
  }

  void keepFor(Duration time) {
    long keepMillis = Settings.keepMillis(time);
    change(
        "keepFor",
        set -> {
          long keptMillis =
              bringTo(present -> Math.max(keepMillis, Settings.chosenMillis(present)), set);
          if (keptMillis > keepMillis) {
            LOG.warn(
                "The cluster goes on keeping {} for {}, not {}. Only shortenTo sets a shorter time",
                subject,
                Duration.ofMillis(keptMillis),
                time);
          }
        });
  }

  void shortenTo(Duration time) {
    long keepMillis = Settings.keepMillis(time);
    change(
        "shortenTo",
        set -> {
          HistorySetting found = setting();
          if (found.keepMillis() > keepMillis) {
            bringTo(present -> Math.min(keepMillis, present.keepMillis()), set);
          } else {
            confirm(found, set);
          }
        });
  }

  void discard() {
    change("discard", set -> bringTo(present -> 0, set));
  }

  @SuppressWarnings("NullAway") // Null is the result of a void call.
  private void change(String call, Consumer<UnaryOperator<HistorySetting>> steps) {
    SettingChange.<@Nullable Void>make(
        call,
        setting -> ask(whole(), (store, reply) -> store.setHistory(setting, reply)),
        steps,
        null);
  }

  /** Sets the time that is wanted in place of the present setting, and returns it. */
  private long bringTo(
      ToLongFunction<HistorySetting> keepMillis, UnaryOperator<HistorySetting> set) {
    HistorySetting present = setting();
    boolean isOwn = false;
    while (true) {
      HistorySetting next =
          Settings.next(present, keepMillis.applyAsLong(present), gate.clock.historyMillis());
      if (next.equals(present)) {
        if (!isOwn) {
          confirm(present, set);
        }
        return present.keepMillis();
      }
      HistorySetting newest = set.apply(next);
      // Another caller's setting may have reached only a part of the store.
      isOwn = newest.equals(next);
      present = isOwn ? next : setting();
    }
  }

  /** A read can show another caller's setting before it is as safe as an acknowledged one. */
  private static void confirm(HistorySetting found, UnaryOperator<HistorySetting> set) {
    if (found.revision() > 0) {
      var unused = set.apply(found);
    }
  }

  Optional<Duration> keptFor() {
    return Optional.of(setting())
        .filter(HistorySetting::isOn)
        .map(setting -> Duration.ofMillis(setting.keepMillis()));
  }

  private HistorySetting setting() {
    List<HistorySetting> all = ask(whole(), Store::historySettings);
    return all.stream()
        .filter(setting -> setting.table().equals(name))
        .findAny()
        .orElse(Feeds.firstSetting(name));
  }

  /** Returns the key that stands for all of the table or feed in a call. */
  Key whole() {
    return new Key(name, "*");
  }

  /** Makes one of the store's calls about what is kept, and waits. */
  <T> T ask(Key key, BiFunction<Store, Consumer<T>, Call> question) {
    return gate.await(
        new PreparedCall<T, T>(
            name,
            "history",
            (router, done) -> new HistoryCall<>(router, key, question, done),
            Function.identity()));
  }
}
