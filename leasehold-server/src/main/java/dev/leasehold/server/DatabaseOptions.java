package dev.leasehold.server;

import dev.leasehold.postgres.PostgresStore;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * How a gateway, or a command that joins a cluster without any, reaches PostgreSQL. It is not in
 * the cluster file, which holds no secret.
 */
public final class DatabaseOptions {
  private static final int CLUSTER_CONNECTIONS = 32;
  private static final int GATEWAY_CONNECTIONS = 16;
  private static final int COMMAND_CONNECTIONS = 8;

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description =
          "PostgreSQL's JDBC URL. Default: LEASEHOLD_POSTGRES_URL. Give the password in"
              + " LEASEHOLD_POSTGRES_PASSWORD, since other users can see a command line.")
  @Nullable String url;

  @Option(
      names = "--durable-without",
      split = ",",
      paramLabel = "SETTING",
      description =
          "The settings that may be off, since the database's service is durable without them:"
              + " fsync, full_page_writes or standby_fsync.")
  List<String> durableWithout = new ArrayList<>();

  /** Whether the option or the environment names a database. */
  public boolean hasUrl() {
    return url != null || !System.getenv().getOrDefault("LEASEHOLD_POSTGRES_URL", "").isBlank();
  }

  boolean isGiven() {
    return url != null || !durableWithout.isEmpty();
  }

  /** Returns the store of one among so many gateways. */
  Store.Provider gatewayStore(int gateways) {
    return store(Math.min(GATEWAY_CONNECTIONS, CLUSTER_CONNECTIONS / gateways));
  }

  /** Returns the store of a command that connects to the database itself. */
  public Store.Provider commandStore() {
    return store(COMMAND_CONNECTIONS);
  }

  private Store.Provider store(int connections) {
    String chosen = url != null ? url : System.getenv("LEASEHOLD_POSTGRES_URL");
    if (chosen == null || chosen.isBlank()) {
      throw new IllegalArgumentException(
          "A gateway needs its database: set LEASEHOLD_POSTGRES_URL, or give --postgres URL");
    }
    return PostgresStore.at(chosen, null, System.getenv("LEASEHOLD_POSTGRES_PASSWORD"))
        .durableWithout(durableWithout.toArray(String[]::new))
        .connections(connections);
  }
}
