package dev.leasehold.lab.peers;

import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.TunedPostgres;
import dev.leasehold.localpostgres.LocalPostgres;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** PostgreSQL, which syncs every commit. */
final class PostgresProvider implements Backend.Provider {
  /** Every query goes by primary key, also when it was planned while the table was empty. */
  private static final String SETTINGS =
      "-c plan_cache_mode=force_generic_plan -c enable_seqscan=off -c enable_bitmapscan=off -c jit=off";

  private final int servers;
  private @Nullable LocalPostgres postgres;

  /** With 2 servers, the second is a synchronous standby. */
  PostgresProvider(int servers) {
    this.servers = servers;
  }

  @Override
  public String startServers(Processes processes, int members)
      throws IOException, InterruptedException {
    int each = PostgresPeer.readConnections(members) + PostgresPeer.writeConnections(members);
    return start(processes, Math.max(members, Backend.MAX_LOADERS) * (1 + each));
  }

  @Override
  public void settle(long comingOperations) throws IOException {
    TunedPostgres.settle(Objects.requireNonNull(postgres), comingOperations);
  }

  @Override
  public Backend connect(String servers, int member, World world) throws IOException {
    return new PostgresPeer(servers, world.members());
  }

  /** Starts a server that has the peers' tables, and returns its URL. */
  String start(Processes processes, int connections) throws IOException, InterruptedException {
    postgres = TunedPostgres.start(processes, servers, connections);
    return prepare(postgres.url());
  }

  /** Several hosts may come at once, so they take turns. */
  static String prepare(String url) throws IOException {
    try (var connection = DriverManager.getConnection(url);
        var statement = connection.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(1)");
      if (!connection.getMetaData().getTables(null, null, "item", null).next()) {
        statement.execute(Peers.script("schema.sql"));
      }
    } catch (SQLException e) {
      throw new IOException("Cannot create the tables: " + e.getMessage(), e);
    }
    return url
        + (url.contains("?") ? "&" : "?")
        + "prepareThreshold=-1&options="
        + URLEncoder.encode(SETTINGS, StandardCharsets.UTF_8);
  }
}
