package dev.leasehold.processes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Loopback ports for servers that may stop and start again while other runs look for ports. */
public final class Ports {
  /** How many free ports {@link #reserve} finds in a row. */
  public static final int IN_A_ROW = 12;

  // Above those of `cluster up`, and below those of outgoing connections, which can start at
  // 16,000.
  private static final int FIRST = 7600;
  private static final int LAST = 16_000;
  private static final int BLOCK = IN_A_ROW + 1;
  private static final int TRIES = 10_000;
  private static final List<ServerSocket> RESERVATIONS = new CopyOnWriteArrayList<>();

  private Ports() {}

  /**
   * Returns the first of {@link #IN_A_ROW} free ports. The port after them stays open until this
   * process ends, which tells all other callers that they are taken.
   */
  public static int reserve() {
    return ThreadLocalRandom.current()
        .ints(TRIES, 0, (LAST - FIRST) / BLOCK)
        .map(block -> FIRST + block * BLOCK)
        // The reservation comes first, so that no port is probed while its server is starting.
        .filter(first -> hold(first + IN_A_ROW))
        .filter(first -> IntStream.range(first, first + IN_A_ROW).allMatch(Ports::isFree))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("No free ports from " + FIRST + " to " + LAST));
  }

  /** Returns whether a server could listen on a loopback port now. */
  public static boolean isFree(int port) {
    try {
      listen(port).close();
      return true;
    } catch (BindException taken) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hold(int port) {
    try {
      return RESERVATIONS.add(listen(port));
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
