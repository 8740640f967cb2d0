package dev.leasehold.lab.peers;

import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.localpostgres.LocalPostgres;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One PostgreSQL with no replica, which syncs every commit. */
final class PostgresProvider implements Backend.Provider {
  private static final int SPARE_CONNECTIONS = 10;

  @Override
  public String startServers(Processes processes, int members)
      throws IOException, InterruptedException {
    return start(
        processes, members * (1 + PostgresPeer.READ_CONNECTIONS + PostgresPeer.WRITE_CONNECTIONS));
  }

  @Override
  public Backend connect(String servers, int member, int members) throws IOException {
    return new PostgresPeer(servers);
  }

  /** Starts a server that has the peers' tables, and returns its URL. */
  static String start(Processes processes, int connections)
      throws IOException, InterruptedException {
    List<String> settings = new ArrayList<>(LocalPostgres.TUNED);
    settings.add("max_connections = " + (connections + SPARE_CONNECTIONS));
    // Every query goes by primary key, also when it was planned while the table was empty.
    settings.addAll(
        List.of(
            "plan_cache_mode = force_generic_plan",
            "enable_seqscan = off",
            "enable_bitmapscan = off",
            "jit = off"));
    String url =
        LocalPostgres.start(
                processes.data().resolve("postgres"),
                List.of(processes.freePorts(1)),
                settings,
                (name, command) -> processes.start("postgres", name, command).process())
            .url();
    try (var connection = DriverManager.getConnection(url);
        var statement = connection.createStatement()) {
      statement.execute(Peers.script("schema.sql"));
    } catch (SQLException e) {
      throw new IOException("Cannot create the tables: " + e.getMessage(), e);
    }
    return url + "&prepareThreshold=-1";
  }
}
