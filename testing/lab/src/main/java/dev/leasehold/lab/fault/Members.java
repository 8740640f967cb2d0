package dev.leasehold.lab.fault;

import java.io.IOException;
import java.util.Random;

/** A run's members, as the faults reach them. Each call undoes its harm, or has that done soon. */
public interface Members {
  /** Something that is done while every member is dead. */
  interface Meanwhile {
    void run() throws IOException, InterruptedException;
  }

  int count();

  /** Inflicts a fault of members, an overload or a slow store. */
  void inflict(Fault fault, boolean mixed, Random random) throws IOException, InterruptedException;

  /** Has the calls that need this one of a new cluster's shards timed apart from the others. */
  default void expectOutageOf(int shard, int shards) {}

  /** Runs {@code first}, kills every member at once, and runs {@code then} before any is back. */
  void killAll(Meanwhile first, Meanwhile then) throws IOException, InterruptedException;
}
