package dev.leasehold.internal.net;

import dev.leasehold.internal.protocol.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the half-read messages of all of a node's links together. Past the limit they stand in
 * line, and only the first few are read; the others' bytes wait in their senders' sockets. Past
 * twice the limit only the first is read. That one can always finish, so there is no deadlock.
 *
 * <p>A link that holds little is always read, so other senders' small messages never wait.
 */
final class Intake {
  /** A link may hold this much without standing in line. */
  static final int FREE_BYTES = 16 << 10;

  /** A sender that hears nothing for much longer dials another connection. */
  static final long LOOK_NANOS = 250 * Timing.MILLISECOND_NANOS;

  static final int READ_AT_ONCE = 16;

  /** Counted in looks, so that a pause of this process is not blamed on the sender. */
  static final int STALLED_LOOKS = 12;

  /** The receiving end of a link. */
  interface Source {
    /** It was told that there is no room, and should now ask again. */
    void resume();

    /** It is still not being read, which its sender must not take for a dead connection. */
    void keepWaiting();

    /** Its sender keeps others waiting, so it must be closed and {@linkplain #release released}. */
    void stalled();
  }

  private static final class Place {
    long bytes;
    long bytesAtLook;
    int slowLooks;
    boolean paused;

    /** Whether it could be read all the time since the last look. */
    boolean hadItsTurn;
  }

  private final long limitBytes;
  private final Map<Source, Place> line = new LinkedHashMap<>();
  private long bytes;
  private int paused;
  private long lookNanos;

  Intake(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns how many bytes a source may read now. After 0, it must wait to be resumed. */
  int room(Source source) {
    if (bytes < limitBytes) {
      return Integer.MAX_VALUE;
    }
    Place place = line.get(source);
    if (place == null) {
      return FREE_BYTES;
    }
    int ahead = 0;
    for (Place each : line.values()) {
      if (!mayRead(ahead++)) {
        break;
      } else if (each == place) {
        return Integer.MAX_VALUE;
      }
    }
    setPaused(place, true);
    return 0;
  }

  private boolean mayRead(int ahead) {
    return ahead == 0 || bytes < limitBytes || (ahead < READ_AT_ONCE && bytes < 2 * limitBytes);
  }

  private void setPaused(Place place, boolean now) {
    if (place.paused != now) {
      paused += now ? 1 : -1;
      place.paused = now;
      place.hadItsTurn = false;
    }
  }

  /** Notes how much of a message a source holds, which is more than {@link #FREE_BYTES}. */
  void hold(Source source, long heldBytes) {
    Place place = line.computeIfAbsent(source, unused -> new Place());
    bytes += heldBytes - place.bytes;
    place.bytes = heldBytes;
  }

  /** Notes that a source's message is whole, or lost. Its next one joins the end of the line. */
  void release(Source source) {
    Place place = line.remove(source);
    if (place != null) {
      bytes -= place.bytes;
      if (place.paused) {
        setPaused(place, false);
        source.resume();
      }
      resumeFirst();
    }
  }

  /**
   * Even if there is room for all, only a few go on. All at once would use it up with none done.
   */
  private void resumeFirst() {
    int ahead = 0;
    int resumed = 0;
    for (Map.Entry<Source, Place> each : line.entrySet()) {
      if (paused == 0 || resumed == READ_AT_ONCE || !mayRead(ahead++)) {
        return;
      } else if (each.getValue().paused) {
        resumed++;
        setPaused(each.getValue(), false);
        each.getKey().resume();
      }
    }
  }

  /** Looks after the line while any link waits in it, and returns when that is next due. */
  long look(long nowNanos) {
    if (paused == 0) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= lookNanos) {
      lookNanos = nowNanos + LOOK_NANOS;
      for (Source source : List.copyOf(line.keySet())) {
        Place place = line.get(source);
        if (place != null) {
          look(source, place);
        }
      }
      resumeFirst();
    }
    return lookNanos;
  }

  private void look(Source source, Place place) {
    if (place.paused) {
      source.keepWaiting();
      return;
    }
    if (!place.hadItsTurn || place.bytes - place.bytesAtLook >= FREE_BYTES) {
      place.slowLooks = 0;
    } else if (++place.slowLooks >= STALLED_LOOKS) {
      source.stalled();
    } else if (bytes < 2 * limitBytes) {
      // With less room, each new first in line could add a whole message to what is held.
      line.remove(source);
      line.put(source, place);
    }
    place.hadItsTurn = true;
    place.bytesAtLook = place.bytes;
  }

  long bytes() {
    return bytes;
  }
}
