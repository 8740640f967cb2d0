package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.history.Checker;
import dev.leasehold.lab.history.Clocks;
import dev.leasehold.lab.history.Parts;
import dev.leasehold.lab.history.Verdict;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One host's share of a check that is split by key. It sends each other host the records of that
 * one's keys, checks its own keys, and sends the outcome to the first host.
 */
final class SharedCheck {
  private static final int PATIENCE_MILLIS = (int) TimeUnit.MINUTES.toMillis(10);

  /**
   * What one host has measured and found.
   *
   * @param recorded how many calls its processes have made, on any key
   * @param verdict on its own keys
   */
  record Outcome(
      HostResult result, long recorded, Verdict verdict, long unserved, List<String> missedBars) {}

  /** Reads a host's keys from the store, and records that in a folder. */
  interface ReadBack {
    Visit into(Path records) throws IOException;
  }

  /** Compares the kept histories of a host's keys with the records, and says what is wrong. */
  interface HistoryCheck {
    List<String> of(Path records, Clocks clocks) throws IOException;
  }

  private final HostResult own;
  private final List<Address> hosts;
  private final Path records;
  private final Path scratch;
  private final Consumer<String> say;

  SharedCheck(Path hostFolder, HostResult own, List<Address> hosts, Consumer<String> say) {
    this.own = own;
    this.hosts = hosts;
    this.say = say;
    records = hostFolder.resolve("records");
    scratch = hostFolder.toAbsolutePath().resolve("check");
  }

  /** Returns every host's outcome on the first host, and its own on any other. */
  List<Outcome> run(ReadBack readBack, HistoryCheck histories)
      throws IOException, InterruptedException, ExecutionException {
    int index = own.host().index();
    Folders.delete(scratch);
    try (ServerSocket server = FolderTransfer.listen(hosts.get(index), hosts.size())) {
      server.setSoTimeout(PATIENCE_MILLIS);
      Path part = scratch.resolve("part");
      long recorded = exchange(server, part);
      List<HostResult> results = HostResult.readAll(part);
      // Every host has sent its records, so no member is left that could answer for the store.
      say.accept("reading this host's keys from the store");
      Path finalReads = part.resolve("read-back");
      Visit read = readBack.into(finalReads);
      say.accept("checking");
      Clocks clocks = HostResult.clocks(results, Map.of(finalReads, own.offset().middleNanos()));
      Verdict verdict = Checker.checkPart(part, own.world().keys(), index, hosts.size(), clocks);
      Outcome outcome =
          new Outcome(
              own,
              recorded + read.keys() - read.unserved(),
              verdict,
              read.unserved(),
              histories.of(part, clocks));
      Path outcomes = scratch.resolve("outcomes");
      Json.write(outcomes.resolve(index + ".json"), outcome);
      if (index > 0) {
        FolderTransfer.send(outcomes, hosts.get(0));
        return List.of(outcome);
      }
      FolderTransfer.receive(server, hosts.size() - 1, outcomes);
      List<Outcome> all = new ArrayList<>();
      for (int host = 0; host < hosts.size(); host++) {
        all.add(Json.read(outcomes.resolve(host + ".json"), Outcome.class));
      }
      return all;
    }
  }

  /** Fills a folder with all records of this host's keys. Returns how many calls it has sent. */
  private long exchange(ServerSocket server, Path part)
      throws IOException, InterruptedException, ExecutionException {
    FutureTask<Boolean> receiving =
        new FutureTask<>(
            () -> {
              FolderTransfer.receive(server, hosts.size(), part);
              return true;
            });
    new Thread(receiving, "receive").start();
    say.accept("exchanging records");
    String name = "host-" + own.host().index();
    Path outgoing = scratch.resolve("outgoing");
    List<Integer> order = new ArrayList<>(IntStream.range(0, hosts.size()).boxed().toList());
    List<Path> folders = order.stream().map(to -> outgoing.resolve(to + "/" + name)).toList();
    long calls = Parts.split(records, name, own.offset().middleNanos(), folders);
    // The first host comes first, so that it has all records before any outcome reaches it.
    Collections.rotate(order.subList(1, order.size()), own.host().index());
    for (int to : order) {
      Json.write(folders.get(to).resolve(HostResult.FILE), own.with(own.offset(), null));
      FolderTransfer.send(outgoing.resolve("" + to), hosts.get(to));
    }
    Folders.delete(outgoing);
    receiving.get();
    return calls;
  }
}
