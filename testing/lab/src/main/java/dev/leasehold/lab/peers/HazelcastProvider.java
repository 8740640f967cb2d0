package dev.leasehold.lab.peers;

import com.hazelcast.config.Config;
import com.hazelcast.config.MapStoreConfig;
import com.hazelcast.config.SerializerConfig;
import com.hazelcast.core.Hazelcast;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;

/** Hazelcast embedded in every member, writing through to one PostgreSQL. */
final class HazelcastProvider implements Backend.Provider {
  private static final String HOST = "127.0.0.1";

  private final PostgresProvider database = new PostgresProvider(1);

  @Override
  public String startServers(Processes processes, int members)
      throws IOException, InterruptedException {
    var servers = new StringJoiner(" ");
    servers.add(database.start(processes, members * (WriteThrough.CONNECTIONS + 1)));
    for (int member = 0; member < members; member++) {
      servers.add(Integer.toString(Ports.reserve()));
    }
    return servers.toString();
  }

  @Override
  public boolean isEmbedded() {
    return true;
  }

  @Override
  public void settle(long comingOperations) throws IOException {
    database.settle(comingOperations);
  }

  @Override
  public Backend connect(String servers, int member, World world) throws IOException {
    int members = world.members();
    List<String> words = List.of(servers.split(" ", -1));
    var store = new WriteThrough(words.get(0));
    Config config = onLoopback(words.subList(1, words.size()), member);
    config.setProperty("hazelcast.logging.type", "slf4j");
    config.setProperty("hazelcast.initial.min.cluster.size", Integer.toString(members));
    // A partition waits for one store at a time, reads included, so there are many.
    config.setProperty("hazelcast.partition.count", "4001");
    // The defaults are for a member that has the machine to itself.
    int threads = Math.max(2, Runtime.getRuntime().availableProcessors() / members);
    config.setProperty("hazelcast.operation.thread.count", Integer.toString(threads));
    config.setProperty("hazelcast.operation.generic.thread.count", "2");
    config.setProperty("hazelcast.operation.response.thread.count", "0");
    config.setProperty("hazelcast.io.thread.count", "1");
    config.getMetricsConfig().setEnabled(false);
    config
        .getSerializationConfig()
        .addSerializerConfig(
            new SerializerConfig()
                .setTypeClass(EntryUpdate.class)
                .setImplementation(new EntryUpdate.Serializer()));
    config
        .getMapConfig(HazelcastPeer.MAP)
        .setBackupCount(0) // PostgreSQL has every write.
        .setStatisticsEnabled(false)
        .setMapStoreConfig(new MapStoreConfig().setEnabled(true).setImplementation(store));
    config.getExecutorConfig("hz:map-store-offloadable").setPoolSize(32);
    return new HazelcastPeer(Hazelcast.newHazelcastInstance(config), store);
  }

  /**
   * Left to itself, Hazelcast listens everywhere, looks for members and clouds, and phones home.
   */
  static Config onLoopback(List<String> ports, int member) {
    var config = new Config();
    config.setClusterName("lab-" + ports.get(0));
    config.setProperty("hazelcast.phone.home.enabled", "false");
    config.setProperty("hazelcast.socket.bind.any", "false");
    config.setProperty("hazelcast.local.localAddress", HOST);
    var network = config.getNetworkConfig();
    network.setPort(Integer.parseInt(ports.get(member))).setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface(HOST);
    network.getJoin().getMulticastConfig().setEnabled(false);
    network.getJoin().getAutoDetectionConfig().setEnabled(false);
    network
        .getJoin()
        .getTcpIpConfig()
        .setEnabled(true)
        .setMembers(ports.stream().map(port -> HOST + ":" + port).toList());
    return config;
  }

  /** What Hazelcast asks for on Java 9 and later, to reach its best speed. */
  @Override
  public List<String> memberJvmOptions() {
    return List.of(
        // With a common pool of one thread, as on two cores, it starts a thread for each callback.
        "-Djava.util.concurrent.ForkJoinPool.common.parallelism=4",
        "--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED",
        "--add-opens=java.base/java.lang=ALL-UNNAMED",
        "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
        "--add-opens=java.management/sun.management=ALL-UNNAMED",
        "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED");
  }
}
