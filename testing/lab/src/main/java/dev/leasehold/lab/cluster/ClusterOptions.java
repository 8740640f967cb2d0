package dev.leasehold.lab.cluster;

import dev.leasehold.lab.process.JvmOptions;
import dev.leasehold.server.config.ClusterFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of a cluster that the lab starts. */
public final class ClusterOptions {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** Where the data is kept. */
  enum StoreKind {
    BUNDLED,
    POSTGRES
  }

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards of the bundled store. Default: one for every 16 cores.")
  int shards = Math.max(1, CORES / 16);

  @Option(
      names = "--directories",
      paramLabel = "N",
      description = "Partitions of the directory. Default: one for every 16 cores.")
  int directories = Math.max(1, Math.min(ClusterFile.MAX_DIRECTORIES, CORES / 16));

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas in each group, 3, 5 or 6. Default: 3.")
  int replicas = 3;

  @Option(
      names = "--store",
      paramLabel = "NAME",
      description = "bundled, or postgres with a synchronous standby. Default: bundled.")
  StoreKind store = StoreKind.BUNDLED;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Gateways to PostgreSQL; 0 has each member connect. Default: 2.")
  int gateways = 2;

  /** The JDBC URL of a database that is not the lab's. */
  @Nullable String database;

  @Option(names = "--tls", description = "Uses mutual TLS on every link of Leasehold's.")
  boolean tls;

  @Option(
      names = "--receipt-seconds",
      paramLabel = "N",
      description = "How long callers' request ids are kept. Default: 24 hours.")
  @Nullable Long receiptSeconds;

  @Option(
      names = "--server-jvm",
      paramLabel = "OPTION",
      description = "One more option for the servers' JVMs. It may be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  /**
   * Returns the options of servers that restart every few seconds, for which the optimizing
   * compiler would take the whole machine.
   *
   * @param shards 0 for PostgreSQL
   * @param direct whether members connect to PostgreSQL without gateways
   */
  public static ClusterOptions restarting(int shards, boolean direct, boolean tls) {
    ClusterOptions options = new ClusterOptions();
    options.tls = tls;
    options.jvmOptions = List.of("-Xmx2g", "-XX:-AlwaysPreTouch", "-XX:TieredStopAtLevel=1");
    options.store = shards == 0 ? StoreKind.POSTGRES : StoreKind.BUNDLED;
    options.shards = Math.max(1, shards);
    options.directories = 2;
    options.gateways = direct ? 0 : options.gateways;
    return options;
  }

  /** Returns the options of the smallest cluster that survives any one server's failure. */
  public static ClusterOptions small() {
    ClusterOptions options = new ClusterOptions();
    options.jvmOptions = JvmOptions.LEAN;
    options.shards = 1;
    options.directories = 1;
    return options;
  }

  /** Returns these options, changed to keep the data in that database. */
  public ClusterOptions on(String url) {
    store = StoreKind.POSTGRES;
    database = url;
    return this;
  }
}
