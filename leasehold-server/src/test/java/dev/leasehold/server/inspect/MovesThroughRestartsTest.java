package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What replicas keep for themselves, their indexes and their filters of receipts, stays right while
 * keys move and each replica crashes in turn.
 */
@Timeout(400)
@Tag("long")
class MovesThroughRestartsTest {
  private static final int STILL = 20_000;
  private static final int PAID = 200;

  public record Lot(String type, long price) {}

  private static final Command<Lot, Void, Long> RAISE =
      new Command<>(
          "raise",
          1,
          Codecs.none(),
          Codecs.int64(),
          (cell, none) -> {
            cell.set(new Lot("paid", cell.get() == null ? 1 : cell.get().price + 1));
            return cell.get().price;
          });

  @TempDir Path folder;
  private final Instant issued = Instant.now();
  private TestCluster cluster;
  private Table<Lot> lots;
  private long rounds;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void noRetryRunsAgainAndNoQueryIsWrong(@TempDir Path other) throws IOException {
    cluster = new TestCluster(folder, 3, Protection.LOOPBACK);
    join();
    for (int from = 0; from < STILL; from += 2000) {
      lots.putAll(
          IntStream.range(from, from + 2000)
              .boxed()
              .collect(Collectors.toMap(i -> "s" + i, i -> new Lot("still", i))));
    }
    TestCluster.until(lots.index("type", "price").create()::isReady);
    while (rounds < 12) {
      raiseAll(++rounds);
    }
    List<Address> added = TestPorts.servers(3);
    file().withShard(1, added).overwrite(folder.resolve("cluster.properties"));
    for (Address server : added) {
      start(server);
    }
    List<Address> first = file().shards().get(0);
    List<Address> both = new ArrayList<>();
    for (int i = 0; i < added.size(); i++) {
      both.addAll(List.of(first.get(i), added.get(i)));
    }

    crashDuring(
        both, "add-shard", added.stream().map(String::valueOf).collect(Collectors.joining(",")));
    retryAll();
    String backup = other.resolve("backup").toString();
    assertThat(cluster.run("backup", backup).status()).isZero();
    long backedUp = rounds;
    crashDuring(first, "remove-shard", "shard-1");
    retryAll();

    cluster.close();
    cluster = new TestCluster(other, 1, Protection.LOOPBACK);
    assertThat(cluster.run("restore", backup).status()).isZero();
    rounds = backedUp;
    retryAll();
  }

  private void crashDuring(List<Address> replicas, String name, String argument)
      throws IOException {
    CompletableFuture<Outcome> command =
        CompletableFuture.supplyAsync(
            () -> cluster.run(name, argument), task -> new Thread(task).start());
    for (int i = 0; i < 2 * replicas.size() && !command.isDone(); i++) {
      Address server = replicas.get(i % replicas.size());
      cluster.servers.remove(server).abort();
      raiseAll(++rounds);
      query();
      start(server);
      cluster.servers.get(server).ready().join();
    }
    assertThat(command.join().status()).as(command.join().err()).isZero();
  }

  private void query() {
    Index<Lot> index = lots.index("type", "price");
    try {
      assertThat(index.where("still").below(900).keys(null, 1000).items())
          .isEqualTo(IntStream.range(0, 900).mapToObj(i -> "s" + i).toList());
      assertThat(index.where("paid").atLeast(rounds).keys(null, 1000).items()).hasSize(PAID);
      assertThat(index.where("paid").below(rounds).keys(null, 1000).items()).isEmpty();
    } catch (NotAppliedException e) {
      assertThat(e).hasMessageContaining("being built");
    }
  }

  /** A new member remembers no request, so only the store can tell that each has run. */
  private void retryAll() {
    for (long round = 1; round <= rounds; round++) {
      if (round % 4 == 1) {
        join();
      }
      raiseAll(round);
    }
    TestCluster.until(lots.index("type", "price")::isReady);
    query();
    assertThat(cluster.run("index", "lot", "--verify", "type,price").out())
        .contains("has " + (STILL + PAID) + " entries", "It agrees with the table");
  }

  private void raiseAll(long round) {
    RequestId id = RequestId.of("raise-" + round, issued);
    List<CompletableFuture<Long>> calls =
        IntStream.range(0, PAID)
            .mapToObj(i -> lots.async().apply("p" + i, RAISE, null, id))
            .toList();
    assertThat(calls.stream().map(CompletableFuture::join)).containsOnly(round);
  }

  private void join() {
    cluster.closeMembers();
    Leasehold member = cluster.member(builder -> builder.register(RAISE));
    lots = member.table("lot", Codecs.json(Lot.class));
  }

  private void start(Address server) throws IOException {
    cluster.servers.put(
        server, Server.start(file(), server, folder.resolve("data-" + server.port())));
  }

  private ClusterFile file() throws IOException {
    return ClusterFile.read(folder.resolve("cluster.properties"));
  }
}
