package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard on which each match has had a topic of its own. */
class ManyTopicsTest extends ThreeShards {
  private static final int TOPICS = 20_000;

  private final HistoryCluster history = new HistoryCluster(cluster);
  private long version;

  private static String topic(int number) {
    return Feeds.eventsOf("match-" + number + "-" + "x".repeat(100));
  }

  private void publish(List<String> topics, boolean erases) {
    Commit.Write write =
        new Commit.Write(
            a, 1, new Row(++version, 0, new byte[0], new byte[1]), List.of(), Margins.NONE, erases);
    for (String topic : topics) {
      write =
          write.with(
              new Attachment.Published(topic, cluster.env().clock().wallMillis(), new byte[1]));
    }
    assertThat(cluster.commit(new Commit(8, version, 0, List.of(write))).join()).isTrue();
  }

  private void publishToAll() {
    for (int from = 0; from < TOPICS; from += 200) {
      publish(IntStream.range(from, from + 200).mapToObj(ManyTopicsTest::topic).toList(), false);
    }
  }

  private int entriesOf(TestShards shards, String topic) {
    FeedQuery query = new FeedQuery(topic, a.position(), a.position() + 1, null, 10);
    FeedQuery.Page page =
        shards.<FeedQuery.Page>start(reply -> shards.store.readFeed(query, reply)).join();
    assertThat(page.missed()).isFalse();
    return page.entries().size();
  }

  private static int bytesOf(Message message) {
    return Wire.toBytes(out -> Messages.put(out, message)).length;
  }

  private static boolean is(String name, Message message) {
    return message.getClass().getSimpleName().equals(name);
  }

  private Stream<Message> sent(String name) {
    return cluster.delivered.stream().map(TestShards.Packet::body).filter(body -> is(name, body));
  }

  @Test
  void aMoveSendsThemAheadOfItsSealAndAgainIfTheyChange(@TempDir Path folder) throws IOException {
    publishToAll();
    cluster.stop(body -> is("FloorsPage", body) && sent("FloorsPage").count() == 2);
    history.move(0, 1);
    cluster.pass(100);
    assertThat(sent("FloorsPage")).hasSize(2);

    other.changeLeaderBySnapshot(folder);
    publish(List.of(topic(1), topic(TOPICS)), false);
    cluster.resume();
    cluster.pass(3000);

    assertThat(history.hasMoved(0)).isTrue();
    assertThat(sent("Adopt").map(ManyTopicsTest::bytesOf))
        .isNotEmpty()
        .allMatch(bytes -> bytes < Storage.PAGE_BYTES);
    assertThat(entriesOf(cluster, topic(1))).isEqualTo(2);
    assertThat(
            IntStream.of(0, 2, TOPICS / 2, TOPICS - 1, TOPICS)
                .map(i -> entriesOf(cluster, topic(i))))
        .containsOnly(1);
    assertThat(other.summary().history.all()).hasSize(TOPICS + 1);
    assertThat(other.summary().kept).doesNotContainKey(HistoryLayout.START[0]);
  }

  @Test
  void aTargetWithAReplicaOfTheLastReleaseGetsThemAllAtOnce() {
    publishToAll();
    other.level = Level.V0_12;

    history.move(0, 1);
    cluster.pass(3000);

    assertThat(history.hasMoved(0)).isTrue();
    assertThat(sent("FloorsPage")).isEmpty();
    assertThat(sent("OfferFloors"))
        .isNotEmpty()
        .allMatch(offer -> is("Define", offer.at(Level.V0_12)));
    assertThat(entriesOf(cluster, topic(2))).isOne();
  }

  @Test
  void tooManyForOneMessageWaitForThatReplicasUpgrade() {
    addLongNames(200);
    other.level = Level.V0_12;

    history.move(0, 1);
    cluster.pass(3000);
    assertThat(history.hasMoved(0)).isFalse();
    assertThat(cluster.commit(1, a).reply).isTrue();

    other.level = Level.CURRENT;
    cluster.pass(3000);
    assertThat(history.hasMoved(0)).isTrue();
  }

  /** Each stands for some hundreds of topics. */
  private void addLongNames(int count) {
    for (int i = 0; i < count; i++) {
      String name = topic(i) + "y".repeat(60_000);
      home.roles.forEach(role -> role.state().summary.history.open(name));
    }
  }

  @Test
  void aBackupAndItsRestoreCarryThemInPieces(@TempDir Path folder) throws IOException {
    publish(List.of(topic(0)), false);
    addLongNames(1200);

    cluster.backups("old").write(folder.resolve("backup"));

    assertThat(cluster.delivered).allMatch(packet -> bytesOf(packet.message()) < Message.MAX_BYTES);
    cluster.delivered.clear();
    try (TestShards restored = new TestShards(1)) {
      restored.backups("new").restore(folder.resolve("backup"));
      assertThat(restored.delivered)
          .allMatch(packet -> bytesOf(packet.message()) < Message.MAX_BYTES);
      assertThat(restored.shards.get(0).roles.get(0).state().summary.history.all()).hasSize(1201);
      assertThat(entriesOf(restored, topic(0))).isOne();
    }
  }

  @Test
  void aBackupsAnswerLeavesOutTheLargePartsThatWouldNotFit() {
    BackupMessages.Part large = new BackupMessages.Part(new byte[1], 1, new byte[12 << 20]);

    BackupMessages.Copied answer = BackupView.firstOf(Collections.nCopies(6, large));

    assertThat(answer.parts()).hasSize(4);
  }

  @Test
  void theSearchForAnErasedKeyTakesManyShortSteps() {
    publishToAll();
    Key silent =
        IntStream.range(0, 10_000)
            .mapToObj(i -> new Key("table", "k" + i))
            .filter(key -> key.slot(Feeds.PARTS) == a.slot(Feeds.PARTS))
            .findFirst()
            .orElseThrow();
    ErasedEntries search = new ErasedEntries(home.summary().history);

    int steps = 1;
    while (!home.storages
        .get(0)
        .read(cursor -> search.add(cursor, silent, 9, new byte[0], new ArrayList<>()))
        .join()) {
      steps++;
    }

    assertThat(steps).isEqualTo(TOPICS / ErasedEntries.MOST_SEEKS + 1);
  }

  @Test
  void anErasureReachesTheLastOfThemThoughItsFirstStepsFindNothing() {
    publishToAll();
    Key late =
        IntStream.range(0, 10_000)
            .mapToObj(i -> new Key("table", "k" + i))
            .filter(key -> key.slot(Feeds.PARTS) == a.slot(Feeds.PARTS) && key.slot(3) == 0)
            .findFirst()
            .orElseThrow();
    cluster.claim(late, 1).join();
    cluster
        .commit(ShardFeedTest.publishing(TestShards.START_MILLIS, 1, "secret", false, late))
        .join();
    cluster
        .commit(ShardFeedTest.publishing(TestShards.START_MILLIS, 2, "erased", true, late))
        .join();

    cluster.pass(1000);

    assertThat(home.count(ErasureMarks.START, FeedLayout.ENTRIES)).isZero();
    byte[] start = HistoryLayout.startOf(FeedLayout.ENTRIES, ShardFeedTest.EVENTS);
    assertThat(home.count(start, Database.Range.startingWith(start).to())).isOne();
  }

  @Test
  void theSearchForAnErasedKeysArgumentsLeavesThemOut() {
    publishToAll();
    history.set(HistoryCluster.setting(1, 1, 60_000)).join();
    history.write(1, "word", b);

    assertThat(HistorySearch.wantedForBlank(home.summary().history.histories(), b)).isEmpty();
    assertThat(HistorySearch.wantedForBlank(other.summary().history.histories(), b)).hasSize(1);
  }

  @Test
  void aMovesDefinitionsLeaveOutTheIndexesThatHaveBeenDropped() {
    for (int i = 0; i < 100; i++) {
      history.set(new HistorySetting(Definition.PREFIX + i, 2, 2, 0, 0)).join();
    }

    assertThat(home.roles.get(0).state().cargo.definitions()).hasSize(1);
    history.move(0, 1);
    cluster.pass(3000);
    assertThat(history.hasMoved(0)).isTrue();
  }

  @Test
  void anAdoptionLooksForNoDroppedRecordsOfThose() {
    publishToAll();
    history.move(0, 1);
    cluster.pass(3000);

    assertThat(other.summary().history.all())
        .hasSize(TOPICS)
        .noneMatch(TableHistory::mayHaveLeftRecords);
  }
}
