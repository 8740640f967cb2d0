package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** How lanes share connections, seen with a database that answers nothing. */
@Timeout(60)
class ConnectionsTest {
  private static final int FLOOD = 100_000;

  private final Connections connections = new Connections();
  private final Map<Lane.Kind, Lane<Request>> lanes = new EnumMap<>(Lane.Kind.class);
  private final Map<Lane.Kind, List<Integer>> batches = new EnumMap<>(Lane.Kind.class);
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  @AfterEach
  void close() {
    connections.close();
    ended.complete(null);
  }

  @Test
  void aBurstIsDividedAmongConnections() throws Exception {
    start(16);

    offer(Lane.Kind.LOADS, 4 * Lane.WORTH_A_CALL);

    List<Integer> sent = batches.get(Lane.Kind.LOADS);
    TestServer.await(() -> sent.stream().mapToInt(size -> size).sum() == 4 * Lane.WORTH_A_CALL);
    assertThat(sent).containsOnly(Lane.WORTH_A_CALL);
  }

  @Test
  void theLastFreeConnectionLeavesNothingOfAShortQueueToBusyOnes() throws Exception {
    start(16);
    List<Integer> sent = batches.get(Lane.Kind.LOADS);
    for (int i = 1; i <= 7; i++) {
      int taken = i;
      offer(Lane.Kind.LOADS, Lane.WORTH_A_CALL);
      // A second connection may have woken for this batch, and must first find the queue empty.
      TestServer.await(() -> sent.size() == taken && connections.busy() == taken);
    }

    offer(Lane.Kind.LOADS, Lane.FULL_CALL);

    TestServer.await(() -> sent.size() == 8);
    assertThat(sent).endsWith(Lane.FULL_CALL);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMITS", "QUICK_READS", "LOADS"})
  void aFewRequestsWaitForTheGapAndNotForTheAnswerToTheBatchBefore(Lane.Kind kind)
      throws Exception {
    start(16);
    offer(kind, 2);
    TestServer.await(() -> batches.get(kind).size() == 1);
    TimeUnit.NANOSECONDS.sleep(2 * kind.gapNanos);

    offer(kind, 3);

    TestServer.await(() -> batches.get(kind).size() == 2);
    assertThat(batches.get(kind)).containsExactly(2, 3);
  }

  @ParameterizedTest
  @CsvSource({"1, 15, 0", "2, 15, 1", "4, 15, 2", "6, 15, 3", "300, 15, 3", "300, 1, 1"})
  void theGapGrowsWithTheBatchUnlessTheLaneHasOneConnection(
      int requests, int connections, int gaps) {
    Lane.Room room = new Lane.Room(connections, connections);

    assertThat(Lane.Kind.COMMITS.gapAfter(requests, room))
        .isEqualTo(gaps * Lane.Kind.COMMITS.gapNanos);
  }

  @Test
  void aLaneWithOneConnectionSendsABurstWhole() throws Exception {
    start(2);

    offer(Lane.Kind.LOADS, 4 * Lane.WORTH_A_CALL);

    TestServer.await(() -> !batches.get(Lane.Kind.LOADS).isEmpty());
    assertThat(batches.get(Lane.Kind.LOADS)).containsExactly(4 * Lane.WORTH_A_CALL);
  }

  @Test
  void stuckClaimsLeaveRoomForCommitsAndBothForQuickReads() throws Exception {
    start(16);

    offer(Lane.Kind.LOADS, FLOOD);
    TestServer.await(() -> batches.get(Lane.Kind.LOADS).size() >= 8);
    offer(Lane.Kind.COMMITS, FLOOD);
    TestServer.await(() -> batches.get(Lane.Kind.COMMITS).size() >= 6);
    offer(Lane.Kind.QUICK_READS, FLOOD);
    TestServer.await(() -> batches.get(Lane.Kind.QUICK_READS).size() >= 2);

    assertThat(batches.values().stream().map(List::size)).containsExactly(6, 0, 2, 8, 0);
  }

  @Test
  void stuckErasuresLeaveMostConnectionsToCommits() throws Exception {
    start(16);

    offer(Lane.Kind.ERASURES, FLOOD);
    TestServer.await(() -> batches.get(Lane.Kind.ERASURES).size() >= 4);
    offer(Lane.Kind.COMMITS, FLOOD);
    TestServer.await(() -> batches.get(Lane.Kind.COMMITS).size() >= 8);

    assertThat(batches.get(Lane.Kind.ERASURES)).hasSize(4);
  }

  private void start(int count) throws Exception {
    for (Lane.Kind kind : Lane.Kind.values()) {
      List<Integer> sizes = new CopyOnWriteArrayList<>();
      batches.put(kind, sizes);
      Lane.Work<Request> work =
          (session, batch) -> {
            sizes.add(batch.size());
            ended.join();
          };
      lanes.put(kind, connections.lane(work, Runnable::run, kind));
    }
    Connection mute =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) -> null);
    Database database = new Database(() -> mute, "");
    connections.start(Stream.generate(() -> new Session(database)).limit(count).toList());
    TestServer.await(() -> connections.connected() == count);
  }

  private void offer(Lane.Kind kind, int count) {
    for (int i = 0; i < count; i++) {
      lanes
          .get(kind)
          .add(
              new Request() {
                @Override
                long bytes() {
                  return Lane.ROW_BYTES;
                }
              });
    }
    connections.flush(lanes.get(kind));
  }
}
