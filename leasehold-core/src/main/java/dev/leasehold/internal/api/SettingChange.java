package dev.leasehold.internal.api;

import dev.leasehold.internal.call.Steps;
import dev.leasehold.store.HistorySetting;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A call that changes the setting of a history, a feed or an index. */
final class SettingChange {
  private SettingChange() {}

  /**
   * Makes the call. Its outcome is open from the moment that it sends a setting, since a part of
   * the store that has one passes it on to the others.
   *
   * @param store gives the store a setting, and returns the newest that the store has
   * @param steps all that the call does. They send settings only through their argument
   * @param result what the call returns
   */
  static <T extends @Nullable Object> T make(
      String call,
      UnaryOperator<HistorySetting> store,
      Consumer<UnaryOperator<HistorySetting>> steps,
      T result) {
    AtomicReference<@Nullable HistorySetting> lastSent = new AtomicReference<>();
    return Steps.take(
        call,
        changing -> {
          UnaryOperator<HistorySetting> send =
              setting -> {
                changing.run();
                lastSent.set(setting);
                return store.apply(setting);
              };
          // A retry must not undo the work of a caller who has turned it on or off since.
          HistorySetting earlier = lastSent.get();
          if (earlier == null || store.apply(earlier).era() <= earlier.era()) {
            steps.accept(send);
          }
          return result;
        });
  }
}
