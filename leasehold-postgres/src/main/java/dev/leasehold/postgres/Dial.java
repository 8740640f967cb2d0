package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Connects to one host on another thread, so that a search need not wait for a silent one. */
final class Dial implements Runnable {
  final int host;
  private final Opener opener;
  private final Queue<Dial> ended;

  private @Nullable Connection connection;
  private @Nullable Throwable failure;
  private boolean hasEnded;
  private boolean isAbandoned;

  /** Returns a connection to a host, or null if that is no primary. */
  @FunctionalInterface
  interface Opener {
    @Nullable Connection openIfPrimary(int host) throws SQLException;
  }

  /** It adds itself to {@code ended} once it has its {@link #result}. */
  Dial(int host, Opener opener, Queue<Dial> ended) {
    this.host = host;
    this.opener = opener;
    this.ended = ended;
  }

  @Override
  public void run() {
    Connection opened = null;
    Throwable thrown = null;
    try {
      opened = opener.openIfPrimary(host);
    } catch (SQLException | RuntimeException | Error e) {
      thrown = e;
    }
    end(opened, thrown);
  }

  private synchronized void end(@Nullable Connection opened, @Nullable Throwable thrown) {
    connection = opened;
    failure = thrown;
    hasEnded = true;
    ended.add(this);
    discardIfAbandoned();
  }

  /** Returns or throws what the opener did. */
  synchronized @Nullable Connection result() throws SQLException {
    if (failure instanceof SQLException e) {
      throw e;
    } else if (failure instanceof RuntimeException e) {
      throw e;
    } else if (failure instanceof Error e) {
      throw e;
    }
    return connection;
  }

  /** Has its connection closed, now or when it comes. */
  synchronized void abandon() {
    isAbandoned = true;
    discardIfAbandoned();
  }

  private void discardIfAbandoned() {
    if (isAbandoned && connection != null) {
      Link.discard(connection);
    }
  }

  synchronized boolean hasEnded() {
    return hasEnded;
  }

  synchronized boolean foundPrimary() {
    return connection != null;
  }
}
