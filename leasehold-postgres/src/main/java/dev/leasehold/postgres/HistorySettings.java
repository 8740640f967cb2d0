package dev.leasehold.postgres;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sets and lists the settings of history and feeds, and announces timers. All are rare, so each
 * request is a call of its own.
 */
final class HistorySettings {
  private HistorySettings() {}

  static Ask<HistorySetting> set(HistorySetting given, Consumer<HistorySetting> caller) {
    HistorySetting setting = given.newer(Feeds.firstSetting(given.table()));
    return new Ask<>(
        caller,
        session -> {
          byte[] answer =
              session.call(
                  byte[].class,
                  "set_history",
                  setting.table().getBytes(StandardCharsets.UTF_8),
                  setting.revision(),
                  setting.era(),
                  setting.keepMillis(),
                  setting.sinceMillis());
          return get(new Buffer(answer), setting.table());
        });
  }

  static Ask<List<HistorySetting>> list(Consumer<List<HistorySetting>> caller) {
    return new Ask<>(
        caller,
        session -> {
          Buffer in = new Buffer(session.call(byte[].class, "history_settings"));
          List<HistorySetting> settings = new ArrayList<>();
          while (in.isReadable()) {
            settings.add(get(in, Columns.getText(in)));
          }
          return settings;
        });
  }

  static Ask<Boolean> expectTimers(Runnable caller) {
    return new Ask<>(
        unused -> caller.run(), session -> session.call(Boolean.class, "expect_timers"));
  }

  /** Reads what the function {@code setting_bytes} wrote. */
  static HistorySetting get(Buffer in, String table) {
    return new HistorySetting(table, in.readLong(), in.readLong(), in.readLong(), in.readLong())
        .newer(Feeds.firstSetting(table));
  }

  /** A call, and who waits for its result. It fills a batch. */
  static final class Ask<T> extends Request {
    private final Consumer<T> caller;
    private final Session.Work<T> work;

    private Ask(Consumer<T> caller, Session.Work<T> work) {
      this.caller = caller;
      this.work = work;
    }

    void run(Session session) throws SQLException {
      answer(caller, work.run(session));
    }

    @Override
    long bytes() {
      return Lane.BATCH_BYTES;
    }

    @Override
    public String toString() {
      return "a call about the settings of history";
    }
  }
}
