package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * What to add to a host's wall clock to get the first host's. It is surely between two bounds,
 * since an answer is made after its question was sent, and before it is received.
 */
record ClockOffset(long leastNanos, long mostNanos) {
  /** The first host's own. */
  static final ClockOffset NONE = new ClockOffset(0, 0);

  private static final int QUESTIONS = 200;
  private static final int PATIENCE_MILLIS = 100;
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Tells the time to whoever asks at an address, until the socket is closed. */
  static DatagramSocket serve(Address address) throws IOException {
    DatagramSocket socket =
        new DatagramSocket(new InetSocketAddress(address.host(), address.port()));
    Thread thread = new Thread(() -> answer(socket), "clock");
    thread.setDaemon(true);
    thread.start();
    return socket;
  }

  private static void answer(DatagramSocket socket) {
    byte[] bytes = new byte[2 * Long.BYTES];
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(bytes, bytes.length);
        socket.receive(packet);
        ByteBuffer.wrap(bytes).putLong(Long.BYTES, wallNanos());
        socket.send(packet);
      }
    } catch (IOException closed) {
      // The run is over.
    }
  }

  /** Asks the first host many times, and keeps the closest bounds. */
  static ClockOffset measure(Address first) throws IOException {
    long least = Long.MIN_VALUE;
    long most = Long.MAX_VALUE;
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(first.host(), first.port()));
      socket.setSoTimeout(PATIENCE_MILLIS);
      long start = System.nanoTime();
      for (int i = 0; i < QUESTIONS && System.nanoTime() - start < LONGEST_NANOS; i++) {
        // The question carries its own time, so a late answer still gives true bounds.
        byte[] bytes = new byte[2 * Long.BYTES];
        ByteBuffer times = ByteBuffer.wrap(bytes).putLong(0, wallNanos());
        DatagramPacket packet = new DatagramPacket(bytes, bytes.length);
        socket.send(packet);
        try {
          socket.receive(packet);
        } catch (SocketTimeoutException lost) {
          continue;
        }
        least = Math.max(least, times.getLong(Long.BYTES) - wallNanos());
        most = Math.min(most, times.getLong(Long.BYTES) - times.getLong(0));
      }
    }
    if (most == Long.MAX_VALUE) {
      throw new IOException("The first host did not tell its time at " + first + ", over UDP");
    }
    return new ClockOffset(Math.min(least, most), Math.max(least, most));
  }

  private static long wallNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  /** Returns bounds that held at both measurements, and so between them if the clocks drifted. */
  ClockOffset covering(ClockOffset other) {
    return new ClockOffset(
        Math.min(leastNanos, other.leastNanos), Math.max(mostNanos, other.mostNanos));
  }

  long middleNanos() {
    return leastNanos + errorNanos();
  }

  long errorNanos() {
    return (mostNanos - leastNanos + 1) / 2;
  }

  @Override
  public String toString() {
    return "%.2f ms, give or take %.2f".formatted(middleNanos() / 1e6, errorNanos() / 1e6);
  }
}
