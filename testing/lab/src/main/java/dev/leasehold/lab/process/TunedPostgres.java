package dev.leasehold.lab.process;

import dev.leasehold.localpostgres.LocalPostgres;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** PostgreSQL as the lab sets it up, alike as a peer and as Leasehold's store. */
public final class TunedPostgres {
  private static final List<String> SETTINGS =
      List.of(
          "shared_buffers = 8GB",
          "wal_buffers = 256MB",
          "max_wal_size = 16GB",
          "min_wal_size = 16GB",
          "checkpoint_timeout = 15min");

  private static final int SPARE_CONNECTIONS = 50;
  private static final long LOG_BYTES_PER_OPERATION = 200;

  /** The load, and each checkpoint, is followed by a copy of every page that changes. */
  private static final long LOGGED_COPIES = 3;

  /** A server reuses its own files only once a checkpoint has ended, which may take longer. */
  private static final long MAX_LOG_BYTES = 10L << 30;

  private TunedPostgres() {}

  /** Starts a primary and, if {@code servers} is 2, a synchronous standby. */
  public static LocalPostgres start(Processes processes, int servers, int connections)
      throws IOException, InterruptedException {
    List<String> settings = new ArrayList<>(SETTINGS);
    settings.add("max_connections = " + (connections + SPARE_CONNECTIONS));
    // Such as checkpoint_timeout=60s, so that a short run has checkpoints in it.
    settings.addAll(
        List.of(System.getenv().getOrDefault("LEASEHOLD_POSTGRES_SETTINGS", "").split(";", -1)));
    return LocalPostgres.start(
        processes.data(),
        servers,
        settings,
        (name, command) -> processes.start("postgres", name, command).process());
  }

  /** Brings a database that has just been loaded to the state of one that has long been running. */
  public static void settle(LocalPostgres postgres, long comingOperations) throws IOException {
    long logBytes = comingOperations * LOG_BYTES_PER_OPERATION + LOGGED_COPIES * postgres.bytes();
    postgres.settle(Math.min(MAX_LOG_BYTES, logBytes));
  }
}
