package dev.leasehold.postgres;

import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.store.Store;
import dev.leasehold.testkit.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A primary, by default with a synchronous standby, for a test class, with an empty store for each
 * test.
 */
final class TestServer
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  static final String CLUSTER = "test-cluster";
  static final Duration RETENTION = Duration.ofDays(1);

  /**
   * The indexes that an earlier release's tables lack. TestServerTest finds one that is left out.
   */
  private static final List<String> BUILT_LATER =
      List.of("receipts_name", "receipts_key", "rows_by_name", "rows_with_values");

  private final int servers;
  private final List<String> settings;
  private final List<StoreClient> members = new ArrayList<>();
  private final List<ExecutorService> engines = new ArrayList<>();
  Path folder;
  LocalPostgres postgres;

  TestServer() {
    this(2);
  }

  TestServer(int servers, String... settings) {
    this.servers = servers;
    this.settings = List.of(settings);
  }

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    folder = Files.createTempDirectory("leasehold-postgres");
    postgres = LocalPostgres.start(folder, servers, settings, Launcher.loggingTo(folder));
  }

  @Override
  public void beforeEach(ExtensionContext context) throws SQLException {
    dropSchema();
  }

  void dropSchema() throws SQLException {
    // An index that a member began goes on being built, and can collide with this.
    runDespite(
        "deadlock detected|tuple concurrently (updated|deleted)",
        "drop schema if exists leasehold cascade");
  }

  @Override
  public void afterEach(ExtensionContext context) throws InterruptedException {
    members.parallelStream().forEach(member -> member.store().close());
    engines.forEach(ExecutorService::shutdown);
    members.clear();
    engines.clear();
    // A closed store finishes the step that it has begun, which could reach the next test's schema.
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("leasehold-postgres-migration")) {
        thread.join(10_000);
      }
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    if (postgres != null) {
      postgres.close();
    }
    Folders.delete(folder);
  }

  StoreClient connect(Store.Provider provider) {
    return connect(provider, RETENTION);
  }

  StoreClient connect(Store.Provider provider, Duration retention) {
    ExecutorService engine = Executors.newSingleThreadExecutor();
    StoreClient member = new StoreClient(provider.open(CLUSTER, retention, engine), engine);
    synchronized (members) {
      engines.add(engine);
      members.add(member);
    }
    return member;
  }

  /** Connects a member whose connections carry its name. */
  TestMember member(String name) {
    return new TestMember(connect(PostgresStore.at(postgres.url() + "&ApplicationName=" + name)));
  }

  /** Returns a session of its own, outside any store. */
  Session session() {
    return new Session(new Database(() -> DriverManager.getConnection(postgres.url()), ""));
  }

  /** Returns the one session of a process that has no upkeep. It connects to the database named. */
  Session session(TestMemory memory, Supplier<String> name) {
    List<Database.Connector> hosts = new ArrayList<>();
    hosts.add(() -> DriverManager.getConnection(postgres.url(name.get())));
    if (servers > 1) {
      PGSimpleDataSource standby = source(postgres.standbyPort());
      standby.setDatabaseName(name.get());
      hosts.add(standby::getConnection);
    }
    Database database = new Database(new Primary(hosts, false), "");
    database.guardWith(new Admission(database, memory, memory, CLUSTER));
    return new Session(database);
  }

  /** Returns the URL of one server or pooler. */
  static String url(int port) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
  }

  static PGSimpleDataSource source(int port) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(url(port));
    return source;
  }

  /** Changes one server's setting, and waits until it holds. */
  static void configure(int port, String name, String value) throws Exception {
    run(url(port), "alter system set %s = '%s'".formatted(name, value));
    run(url(port), "select pg_reload_conf()");
    await(() -> run(url(port), "show " + name).contains(value));
  }

  /** Runs a statement as an operator, and returns the first column of its rows. */
  List<String> sql(String sql) throws SQLException {
    return run(postgres.url(), sql);
  }

  List<String> sql(String database, String sql) throws SQLException {
    return run(postgres.url(database), sql);
  }

  /** Runs a statement as an operator, and leaves its transaction open. */
  Connection transaction(String sql) throws SQLException {
    Connection connection = DriverManager.getConnection(postgres.url());
    connection.setAutoCommit(false);
    connection.createStatement().execute(sql);
    return connection;
  }

  /** Copies a database, which takes no connection from then until {@link #allowConnections}. */
  void shutAndCopy(String database, String copy) throws SQLException {
    sql("alter database " + database + " allow_connections false");
    // A connection that was let in just before may not be listed yet, and then outlives one round.
    runDespite(
        ".* is being accessed by other users",
        "select pg_terminate_backend(pid) from pg_stat_activity where datname = '" + database + "'",
        "create database " + copy + " template " + database);
  }

  void allowConnections(String database) throws SQLException {
    sql("alter database " + database + " allow_connections true");
  }

  private void runDespite(String passing, String... statements) throws SQLException {
    while (true) {
      try {
        for (String statement : statements) {
          sql(statement);
        }
        return;
      } catch (SQLException e) {
        if (!Link.reason(e).matches(passing)) {
          throw e;
        }
      }
    }
  }

  /** Waits until a process has made the changes that it makes in the background. */
  void awaitAlterations() throws Exception {
    await(() -> validIndexes().containsAll(BUILT_LATER));
    await(() -> sql("select leasehold.alter_rows()").contains("t"));
  }

  List<String> validIndexes() throws SQLException {
    return sql(
        "select relname from pg_index join pg_class on oid = indexrelid"
            + " where indisvalid and relnamespace = to_regnamespace('leasehold')");
  }

  static List<String> run(String url, String sql) throws SQLException {
    List<String> column = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      if (sql.matches("(?s)\\s*((create|alter) (database|user|role)|grant|revoke) .*")) {
        // A store that opens next asks the standby too, where this must hold by then.
        statement.execute("set synchronous_commit = remote_apply");
      }
      if (statement.execute(sql)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          column.add(rows.getString(1));
        }
      }
    }
    return column;
  }

  /** Returns what both servers have logged. */
  String log() throws IOException {
    return Files.readString(folder.resolve("postgres-0.log"))
        + Files.readString(folder.resolve("postgres-1.log"));
  }

  /** Waits for a condition, for as long as the test's own timeout allows. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }
}
