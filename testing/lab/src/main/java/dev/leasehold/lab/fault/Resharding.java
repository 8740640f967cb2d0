package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.server.config.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;

/**
 * Changes the cluster's shape with the operator's commands. Only starting and stopping servers
 * takes turns with the faults of servers, so those strike in the midst of the moves.
 */
final class Resharding {
  private final Cluster cluster;
  private final Lock harmingServers;
  private final Consumer<String> say;

  Resharding(Cluster cluster, Lock harmingServers, Consumer<String> say) {
    this.cluster = cluster;
    this.harmingServers = harmingServers;
    this.say = say;
  }

  /** Doubles the shards and the partitions and halves them again, or adds and removes only one. */
  void inflict(boolean slightly, Random random) throws IOException, InterruptedException {
    int shards = cluster.groups(Group.Kind.SHARD).size();
    if (shards > 0) {
      addShards(slightly ? 1 : shards);
      List<Group> all = new ArrayList<>(cluster.groups(Group.Kind.SHARD));
      Collections.shuffle(all, random);
      removeShards(all.subList(shards, all.size()));
    }
    int partitions = cluster.groups(Group.Kind.DIRECTORY).size();
    setPartitions(slightly ? partitions + 1 : 2 * partitions);
    setPartitions(partitions);
  }

  private void setPartitions(int count) throws IOException, InterruptedException {
    inTurn(() -> cluster.keepPartitions(count));
    operate("set-partitions", List.of(Integer.toString(count)));
    inTurn(cluster::lookAgain);
  }

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private void inTurn(Work work) throws IOException, InterruptedException {
    harmingServers.lockInterruptibly();
    try {
      work.run();
    } finally {
      harmingServers.unlock();
    }
  }

  private void addShards(int count) throws IOException, InterruptedException {
    List<String> added = new ArrayList<>();
    inTurn(() -> added.addAll(cluster.startShards(count)));
    operate("add-shard", added);
  }

  private void removeShards(List<Group> shards) throws IOException, InterruptedException {
    List<String> names = shards.stream().map(Group::name).toList();
    operate("remove-shard", names);
    inTurn(() -> cluster.stopShards(shards));
  }

  private void operate(String command, List<String> arguments) throws IOException {
    say.accept(command + " " + String.join(" ", arguments));
    long startNanos = System.nanoTime();
    cluster.reshape(command, arguments);
    say.accept(
        "%s is done after %.1f s".formatted(command, (System.nanoTime() - startNanos) / 1e9));
  }
}
