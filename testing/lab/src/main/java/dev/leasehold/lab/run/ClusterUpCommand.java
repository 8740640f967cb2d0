package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code cluster up}. */
@CommandLine.Command(
    name = "up",
    description = "Runs 3 coordinators and 3 store replicas on this machine, until Ctrl-C.")
public final class ClusterUpCommand implements Callable<Integer> {
  private static final long CHECK_MILLIS = 500;

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The first of a new cluster's 60 ports, or 0 for any free ones. Default: 7400.")
  int port = 7400;

  @Option(
      names = "--folder",
      paramLabel = "FOLDER",
      description = "Where the data and logs are kept. Default: .leasehold/cluster.")
  Path folder = Home.folder().resolve("cluster");

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description =
          "Keeps the data at this JDBC URL, through 2 gateways in place of the store's replicas.")
  @Nullable String postgres;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port != 0 && !Ports.isFree(port)) {
      throw new IOException(
          "Port " + port + " is in use. Is a cluster up already? --port picks others");
    }
    AtomicInteger next = new AtomicInteger(port);
    int step = Cluster.PORTS_PER_SERVER;
    try (Processes processes = new Processes(folder, List.of());
        Cluster cluster =
            new Cluster(
                processes,
                postgres == null ? ClusterOptions.small() : ClusterOptions.small().on(postgres),
                Build.OWN,
                false,
                () -> port == 0 ? Ports.reserve() : next.getAndAdd(step),
                0,
                null)) {
      System.out.printf(
          """
          The cluster is up. Join it with:

              Leasehold.builder().coordinators("%s").start()

          Its cluster file is %s.
          Ctrl-C stops it and keeps the data; delete %s to start afresh.
          """,
          Cluster.coordinators(cluster.file()), cluster.path(), folder);
      CountDownLatch stopping = new CountDownLatch(1);
      Runtime.getRuntime().addShutdownHook(new Thread(stopping::countDown));
      while (!stopping.await(CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        cluster.checkRunning();
      }
      return 0;
    }
  }
}
