package dev.leasehold.lab.peers;

import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;

/** Valkey in four shards, each a primary and two replicas on loopback. */
final class ValkeyProvider implements Backend.Provider {
  static final String HOST = "127.0.0.1";

  private static final int SHARDS = 4;
  private static final int REPLICAS = 3;
  private static final int START_MILLIS = 30_000;
  private static final int POLL_MILLIS = 50;
  private static final String NOT_INSTALLED =
      "There is no valkey-server on PATH or in LEASEHOLD_VALKEY_BIN. Install it with"
          + " 'micromamba create -y -p DIR -c conda-forge valkey-server', and set that to DIR/bin.";
  private static final String SETTINGS =
      "--bind "
          + HOST
          + " --appendonly yes --auto-aof-rewrite-min-size 2gb"
          + " --repl-diskless-sync-delay 0 --maxclients 100000";

  /** Which two of a shard's three servers have synced a write before it is answered. */
  enum Synced {
    /** All three sync every write, and either replica may be slow or away. */
    PRIMARY_AND_A_REPLICA,
    /** The primary never waits for its disk, so no read does. No replica may be away. */
    BOTH_REPLICAS
  }

  private final Synced synced;

  ValkeyProvider(Synced synced) {
    this.synced = synced;
  }

  @Override
  public String startServers(Processes processes, int members)
      throws IOException, InterruptedException {
    String program = program().orElseThrow(() -> new IOException(NOT_INSTALLED)).toString();
    int firstPort = Ports.reserve();
    List<Child> primaries = new ArrayList<>();
    for (int i = 0; i < SHARDS * REPLICAS; i++) {
      String name = "valkey-" + i % SHARDS + "-" + i / SHARDS;
      Path folder = Files.createDirectories(processes.data().resolve(name));
      List<String> command =
          new ArrayList<>(List.of(program, "--dir", folder.toString(), "--save", ""));
      String role =
          i < SHARDS
              ? "--appendfsync " + (synced == Synced.BOTH_REPLICAS ? "no" : "always")
              : "--appendfsync always --replicaof " + HOST + " " + (firstPort + i % SHARDS);
      command.addAll(
          List.of((SETTINGS + " --port " + (firstPort + i) + " " + role).split(" ", -1)));
      Child child = processes.start("valkey", name, command);
      if (i < SHARDS) {
        awaitReplicas(child, firstPort + i, 0);
        primaries.add(child);
      }
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      awaitReplicas(primaries.get(shard), firstPort + shard, REPLICAS - 1);
    }
    return Integer.toString(firstPort);
  }

  /** Waits until a primary serves, and so many of its replicas have synced a write. */
  private static void awaitReplicas(Child primary, int port, int replicas)
      throws IOException, InterruptedException {
    for (int waited = 0;
        waited < START_MILLIS && primary.process().isAlive();
        waited += POLL_MILLIS) {
      try (var jedis = new Jedis(HOST, port)) {
        jedis.set("ready", "yes");
        if (jedis.waitAOF(0, replicas, POLL_MILLIS).getValue() >= replicas) {
          return;
        }
      } catch (JedisConnectionException notYet) {
        Thread.sleep(POLL_MILLIS);
      }
    }
    throw primary.failure("did not start with its replicas");
  }

  @Override
  public Backend connect(String servers, int member, World world) {
    return new ValkeyPeer(Integer.parseInt(servers), SHARDS, synced);
  }

  static Optional<Path> program() {
    String folders = System.getenv().getOrDefault("LEASEHOLD_VALKEY_BIN", System.getenv("PATH"));
    return Stream.of(folders.split(File.pathSeparator, -1))
        .map(folder -> Path.of(folder, "valkey-server"))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
