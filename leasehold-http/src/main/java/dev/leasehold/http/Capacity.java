package dev.leasehold.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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

  /** What each element or field of some JSON takes as a node of a tree, and in its object. */
  private static final int NODE_BYTES = 150;

  /** A watch is sure of its seat for so many times {@link #transfer}. */
  private static final int WATCH_TRANSFERS = 3;

  /** How long a client has for the first head, for each body, and to take each answer. */
  final Duration transfer;

  final int maxConnections;
  final Seats seats;

  private final long mostBytes;
  private volatile long bytes;

  private record Wish(long size, Runnable granted) {}

  /** The part of {@link #bytes} that watches hold. */
  private long eventBytes;

  // Those that wait for room, in their order.
  private final Map<Room, Wish> waitingEvents = new LinkedHashMap<>();
  private final Map<Room, Wish> waitingRequests = new LinkedHashMap<>();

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

  /** Returns about how much memory it takes to make a value of some JSON, or the reverse. */
  static long costOf(byte[] json) {
    if (json.length <= SMALL_BYTES) {
      return 0;
    }
    long nodes = 0;
    for (byte each : json) {
      nodes += each == ',' ? 1 : 0;
    }
    return (long) json.length * BODY_WEIGHT + nodes * NODE_BYTES;
  }

  /** Events come first, and leave half of the room to requests. */
  private boolean hasRoomFor(boolean isEvent) {
    return !isFull() && (!isEvent || eventBytes < mostBytes / 2);
  }

  /** Reads can wait and bodies cannot, so reads share what events leave with bodies. */
  private boolean mayReserve(boolean isEvent) {
    return isEvent ? hasRoomFor(true) : bytes < mostBytes / 2 + eventBytes / 2;
  }

  private void grantWishes() {
    List<Runnable> granted = new ArrayList<>(0);
    synchronized (this) {
      for (boolean areEvents : new boolean[] {true, false}) {
        Map<Room, Wish> waiting = areEvents ? waitingEvents : waitingRequests;
        while (!waiting.isEmpty() && mayReserve(areEvents)) {
          Room first = waiting.keySet().iterator().next();
          Wish wish = Objects.requireNonNull(waiting.remove(first));
          first.set(wish.size);
          granted.add(wish.granted);
        }
      }
    }
    granted.forEach(Runnable::run);
  }

  /**
   * What one connection holds of the memory: a body, an answer, an event, or the room for making
   * one. Work that is likely to be large reserves that before it starts. Large bytes are counted by
   * the thread that has made them, or dropped, before they wait in any queue.
   */
  final class Room {
    private volatile long held;
    private boolean isForEvents;
    private boolean isClosed;

    /** Has it count as a watch's from now on. */
    void keepForEvents() {
      synchronized (Capacity.this) {
        set(0);
        isForEvents = true;
      }
    }

    /** Returns whether it now holds a body of this size, in place of what it held. */
    boolean tryHoldBody(long size) {
      return tryHold(size > SMALL_BYTES ? size * BODY_WEIGHT : 0);
    }

    /** The same for any bytes. Few always fit, and so do fewer than it held. */
    boolean tryHold(long size) {
      if (size <= SMALL_BYTES) {
        clear();
        return true;
      }
      synchronized (Capacity.this) {
        boolean fits =
            held > 0
                ? size <= held || bytes - held < mostBytes
                : hasRoomFor(isForEvents) && (!isForEvents || waitingEvents.isEmpty());
        if (!fits) {
          return false;
        }
        set(size);
      }
      grantWishes();
      return true;
    }

    /** The same, but it keeps a larger reservation. */
    boolean tryHoldAtLeast(long size) {
      return size <= held || tryHold(size);
    }

    /** Returns whether it now holds the room for work of this cost, ahead of nobody who waits. */
    boolean tryReserve(long cost) {
      if (cost == 0 || held > 0) {
        return true;
      }
      synchronized (Capacity.this) {
        boolean fits = mayReserve(isForEvents) && waiting().isEmpty();
        if (fits) {
          set(reserved(cost));
        }
        return fits;
      }
    }

    /** Gives up what it holds. Runs a brief task, on any thread, once it has reserved that room. */
    void await(long cost, Runnable granted) {
      synchronized (Capacity.this) {
        set(0);
        if (!isClosed) {
          waiting().put(this, new Wish(reserved(cost), granted));
        }
      }
      grantWishes();
    }

    /** Returns false if it was not waiting, or has just got its room. */
    boolean stopWaiting() {
      synchronized (Capacity.this) {
        return waiting().remove(this) != null;
      }
    }

    /** One piece of work must leave room for others, however large it is. */
    private long reserved(long cost) {
      return Math.min(cost, mostBytes / 4);
    }

    private Map<Room, Wish> waiting() {
      return isForEvents ? waitingEvents : waitingRequests;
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
        waiting().remove(this);
      }
      clear();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller has the lock.
    private void set(long size) {
      long change = (isClosed ? 0 : size) - held;
      bytes += change;
      eventBytes += isForEvents ? change : 0;
      held += change;
    }
  }
}
