package dev.leasehold.http;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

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

  /** How long a client has for the first head, for each body, and to take each answer. */
  final Duration transfer;

  final int maxConnections;

  private final long mostBytes;
  private final AtomicInteger connections = new AtomicInteger();
  private final AtomicLong bytes = new AtomicLong();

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
  }

  /** Counts a new connection, and returns how many there are now. */
  int connect() {
    return connections.incrementAndGet();
  }

  void disconnect() {
    connections.decrementAndGet();
  }

  /** Whether large bodies and answers have taken all the memory that they may. */
  boolean isFull() {
    return bytes.get() >= mostBytes;
  }

  /** Counts a body in place of its earlier size, which is 0 at first and at last. */
  void resizeBody(int from, int to) {
    resize(from, to, BODY_WEIGHT);
  }

  void resizeAnswer(int from, int to) {
    resize(from, to, 1);
  }

  private void resize(int from, int to, long weight) {
    int change = (to > SMALL_BYTES ? to : 0) - (from > SMALL_BYTES ? from : 0);
    if (change != 0) {
      bytes.addAndGet(change * weight);
    }
  }
}
