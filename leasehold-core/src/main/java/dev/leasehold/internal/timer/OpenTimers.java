package dev.leasehold.internal.timer;

import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes to timers that wait for a key's next commit. They are dropped with the writes that
 * made them.
 */
public final class OpenTimers {
  final Key key;
  final List<Timer.Ref> required = new ArrayList<>();

  /** What becomes of the key's own timers, by their names. Null stands for a removal. */
  final Map<String, @Nullable Timer> changed = new LinkedHashMap<>();

  final List<Timer> sent = new ArrayList<>();

  public OpenTimers(Key key) {
    this.key = key;
  }

  /** Returns the key's part of the commit, with these changes. */
  public Commit.Write attachTo(Commit.Write write) {
    List<String> removed = new ArrayList<>();
    List<Timer> put = new ArrayList<>(sent);
    changed.forEach(
        (name, timer) -> {
          if (timer == null) {
            removed.add(name);
          } else {
            put.add(timer);
          }
        });
    return write.with(new Attachment.Timers(required, removed, put));
  }
}
