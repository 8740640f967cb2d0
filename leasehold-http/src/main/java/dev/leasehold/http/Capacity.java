package dev.leasehold.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The limits that all of a server's connections share, and how much of them is in use. */
final class Capacity {
  /** Room for the longest key with every byte escaped. */
  static final int MOST_LINE_BYTES = 8 << 10;

  static final int MOST_HEADER_BYTES = 16 << 10;

  /** Room for the largest value in Base64. */
  static final int MOST_BODY_BYTES = 6 << 20;

  /** Bodies and answers up to this size are bounded by the number of connections alone. */
  static final int SMALL_BYTES = 16 << 10;

  /**
   * How long a connection may rest between two requests. It outlasts the usual balancers' minute.
   */
  static final Duration IDLE = Duration.ofSeconds(75);

  private static final int HEAP_SHARE = 16;
  private static final long LEAST_BYTES = 64 << 20;

  /** A body takes several times its size once it is parsed. */
  private static final int BODY_WEIGHT = 8;

  /** A watch is sure of its seat for so many times {@link #transfer}. */
  private static final int WATCH_TRANSFERS = 3;

  /** How long a client has for the first head, for each body, and to take each answer. */
  final Duration transfer;

  final int maxConnections;
  final Seats seats;

  private final long mostBytes;
  private volatile long bytes;

  private record Wish(long size, Runnable granted) {}

  /** The events that wait for room, in their order. */
  private final Map<Room, Wish> wishes = new LinkedHashMap<>();

  Capacity(int maxConnections) {
    this(
        maxConnections,
        Duration.ofSeconds(10),
        Math.max(LEAST_BYTES, Runtime.getRuntime().maxMemory() / HEAP_SHARE));
  }

  Capacity(int maxConnections, Duration transfer, long mostBytes) {
    this.maxConnections = maxConnections;
    this.transfer = transfer;
    this.mostBytes = mostBytes;
    seats = new Seats(maxConnections, transfer.multipliedBy(WATCH_TRANSFERS));
  }

  static Problem tooManyBytes() {
    return Fault.BUSY.because("Too many large bodies and answers are under way");
  }

  /** Whether large bodies and answers have taken all the memory that they may. */
  boolean isFull() {
    return bytes >= mostBytes;
  }

  /** Events leave half of the room to requests, which cannot wait for it. */
  private boolean hasRoomForEvents() {
    return bytes < mostBytes / 2;
  }

  private void grantWishes() {
    List<Runnable> granted = new ArrayList<>(0);
    synchronized (this) {
      while (!wishes.isEmpty() && hasRoomForEvents()) {
        Room first = wishes.keySet().iterator().next();
        Wish wish = wishes.remove(first);
        first.set(wish.size);
        granted.add(wish.granted);
      }
    }
    granted.forEach(Runnable::run);
  }

  /**
   * What one connection holds of the memory: a body, an answer or an event. Large bytes are counted
   * here by the thread that has made them, or dropped, before they wait in any queue.
   */
  final class Room {
    private volatile long held;
    private boolean isClosed;

    /** Returns whether it now holds a body of this size, in place of what it held. */
    boolean tryHoldBody(long size) {
      return tryHold(size > SMALL_BYTES ? size * BODY_WEIGHT : 0);
    }

    /** The same for an answer. A small one always fits. */
    boolean tryHold(long size) {
      if (size <= SMALL_BYTES) {
        clear();
        return true;
      }
      synchronized (Capacity.this) {
        if (bytes - held >= mostBytes) {
          return false;
        }
        set(size);
      }
      grantWishes();
      return true;
    }

    /** The same for an event, which takes no room that others are waiting for. */
    boolean tryHoldEvent(long size) {
      if (size <= Math.max(SMALL_BYTES, held)) {
        return tryHold(size);
      }
      synchronized (Capacity.this) {
        boolean fits = held > 0 || (wishes.isEmpty() && hasRoomForEvents());
        if (fits && !isFull()) {
          set(size);
          return true;
        }
        return false;
      }
    }

    /** Runs a brief task, on any thread, once it holds the room for an event. */
    void awaitRoomForEvent(long size, Runnable granted) {
      synchronized (Capacity.this) {
        set(0);
        if (!isClosed) {
          wishes.put(this, new Wish(size, granted));
        }
      }
      grantWishes();
    }

    void clear() {
      if (held > 0) {
        synchronized (Capacity.this) {
          set(0);
        }
        grantWishes();
      }
    }

    /** Gives up what it holds, and counts nothing more. */
    void close() {
      synchronized (Capacity.this) {
        isClosed = true;
        wishes.remove(this);
      }
      clear();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller has the lock.
    private void set(long size) {
      long counted = isClosed ? 0 : size;
      bytes += counted - held;
      held = counted;
    }
  }
}
