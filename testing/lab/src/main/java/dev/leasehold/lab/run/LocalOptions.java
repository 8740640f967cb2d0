package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.fault.FaultOptions;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a run whose servers and members are all on this machine. */
final class LocalOptions {
  static final String LEASEHOLD = "leasehold";
  static final String FLOOR = "floor";
  private static final int LONGEST_ROUND_TRIP_MILLIS = 1000;

  @Mixin LoadOptions load = new LoadOptions();
  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--backend",
      paramLabel = "NAME",
      description =
          "leasehold, postgres, postgres-standby, valkey, valkey-replicas, hazelcast or floor. Default: leasehold.")
  String backend = LEASEHOLD;

  @Option(
      names = "--build",
      paramLabel = "FOLDER",
      description =
          "Runs members and servers on the jars of another checkout, which has been built.")
  @Nullable Path build;

  @Option(
      names = "--server-weight",
      description = "Gives each server 70 times a member's share of a full machine's CPU.")
  boolean serverWeight;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "N",
      description = "Adds that round trip between every two processes. Default: 0.")
  double roundTripMillis;

  @Option(names = "--timers", description = "Also runs 4,000 timers a second, and checks them.")
  boolean timers;

  @Option(
      names = "--indexes",
      description = "Also queries an index and a ranking, and checks them.")
  boolean indexes;

  @Option(
      names = "--feed",
      description = "Consumes the table's changes, and compares them with what callers saw.")
  boolean feed;

  @Option(names = "--json", paramLabel = "FILE", description = "Writes all figures to this file.")
  @Nullable Path json;

  @Option(
      names = "--folder",
      paramLabel = "FOLDER",
      description = "Where runs keep their data and logs. Default: .leasehold/runs.")
  Path folder = Home.folder().resolve("runs");

  @Option(names = "--keep", description = "Keeps the logs and the records, even if all went well.")
  boolean keep;

  /** Returns a run's figures, after the labels that say under which conditions it ran. */
  Map<String, Object> labelled(Map<String, Object> figures) {
    Map<String, Object> all = new LinkedHashMap<>(Map.of("server_weight", serverWeight));
    all.put("round_trip_ms", roundTripMillis);
    all.putAll(figures);
    return all;
  }

  void checkBackend(FaultOptions faults) {
    if (!(roundTripMillis >= 0 && roundTripMillis <= LONGEST_ROUND_TRIP_MILLIS)) {
      throw new IllegalArgumentException(
          "--round-trip-ms must be from 0 to " + LONGEST_ROUND_TRIP_MILLIS);
    }
    if (roundTripMillis > 0 && !backend.equals(LEASEHOLD) && !backend.equals(FLOOR)) {
      throw new IllegalArgumentException(
          "--round-trip-ms works only with --backend leasehold or floor");
    }
    if (faults.any() && !backend.equals(LEASEHOLD)) {
      throw new IllegalArgumentException("--faults works only with --backend leasehold");
    }
  }
}
