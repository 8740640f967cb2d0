package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;

/** How timers are written: in commits, and on a shard's disk. */
public final class TimerForm {
  private TimerForm() {}

  /**
   * Writes what orders a timer in its queue. That is also the cursor of a page which ends there.
   */
  public static void putPlace(Buffer out, long dueMillis, Key key, String name) {
    Encodings.putKey(out.writeLong(dueMillis), key);
    Wire.putString(out, name);
  }

  /** Writes the rest of a timer. */
  public static void putContent(Buffer out, Timer timer) {
    Wire.putNumber(out.writeLong(timer.token()), timer.failures());
    Wire.putString(out, timer.command());
    Wire.putBytes(out, timer.body());
  }

  /** Reads a timer's place, and then its content. */
  public static Timer get(Buffer place, Buffer content) {
    long dueMillis = place.readLong();
    Key key = Encodings.getKey(place);
    String name = Wire.getString(place);
    long token = content.readLong();
    long failures = Wire.getNumber(content);
    if (dueMillis < 0 || failures < 0 || failures > Integer.MAX_VALUE) {
      throw new MalformedException("a timer at " + dueMillis + " with " + failures + " failures");
    }
    return new Timer(
        key,
        name,
        token,
        dueMillis,
        (int) failures,
        Wire.getString(content),
        Wire.getBytes(content));
  }

  static void putChanges(Buffer out, Attachment.Timers changes) {
    Wire.putList(
        out,
        changes.required(),
        (to, ref) -> {
          Wire.putString(to, ref.name());
          to.writeLong(ref.token());
        });
    Wire.putList(out, changes.removed(), Wire::putString);
    Wire.putList(
        out,
        changes.put(),
        (to, timer) -> {
          putPlace(to, timer.dueMillis(), timer.key(), timer.name());
          putContent(to, timer);
        });
  }

  static Attachment.Timers getChanges(Buffer in) {
    return new Attachment.Timers(
        Wire.getList(in, from -> new Timer.Ref(Wire.getString(from), from.readLong())),
        Wire.getList(in, Wire::getString),
        Wire.getList(in, from -> get(from, from)));
  }
}
