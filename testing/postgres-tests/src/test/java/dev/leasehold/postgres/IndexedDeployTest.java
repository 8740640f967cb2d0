package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.internal.api.IndexAudit;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On either store, a deploy and a migration rename the field that an index and a ranking use. */
@Timeout(180)
class IndexedDeployTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final int KEYS = 300;
  private static final String EITHER = "coins|gold";

  record Old(long gold) {}

  record Purse(long coins) {}

  private static final Codec<Old> OLD = Codecs.json(Old.class);
  private static final Codec<Purse> NEW =
      Codecs.versioned(
          Codecs.json(Purse.class),
          Migration.of(
              1,
              OLD,
              Codecs.json(Purse.class),
              old -> new Purse(old.gold),
              purse -> new Old(purse.coins)));

  private record Instance<V>(Leasehold member, Table<V> purses, LongFunction<V> valueOf) {
    void put(String key, long gold) {
      purses.put(key, valueOf.apply(gold));
    }
  }

  private final Random random = new Random(1);
  private final Map<String, Long> model = new HashMap<>();
  private final List<Instance<?>> fleet = new ArrayList<>();
  private EmbeddedCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothAreRightAfterEachStep(boolean onPostgres) {
    cluster =
        onPostgres
            ? EmbeddedCluster.start(PostgresStore.at(SERVER.postgres.url()))
            : EmbeddedCluster.start();
    fleet.add(start(OLD, Old::new));
    fleet.add(start(OLD, Old::new));
    play();

    Table<Purse> purses = start(NEW, Purse::new).purses;
    purses.changes().keepFor(Duration.ofHours(1));
    Index<Purse> byGold = purses.index(EITHER).create();
    Ranking board = purses.ranking(EITHER);
    playAndCheck(byGold, board);
    for (int i = 0; i < fleet.size(); i++) {
      fleet.set(i, start(NEW, Purse::new)).member.close();
      playAndCheck(byGold, board);
    }

    cluster.migrate("purse", 1);
    playAndCheck(byGold, board);
    assertThat(purses.index("coins").create().keys(null, KEYS).items()).isEqualTo(poorestFirst());

    cluster.migrate("purse", 0);
    fleet.set(0, start(OLD, Old::new)).member.close();
    playAndCheck(byGold, board);
    assertThatIllegalStateException()
        .isThrownBy(() -> purses.index("coins").keys(null, KEYS))
        .withMessageContaining("until `leasehold migrate purse --to 1` has finished");
  }

  private <V> Instance<V> start(Codec<V> codec, LongFunction<V> valueOf) {
    Leasehold member = cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
    return new Instance<>(member, member.table("purse", codec), valueOf);
  }

  private void play() {
    for (int i = 0; i < KEYS / 2; i++) {
      Instance<?> any = fleet.get(random.nextInt(fleet.size()));
      String key = "p" + random.nextInt(KEYS);
      if (random.nextInt(8) == 0) {
        model.remove(key);
        any.purses.delete(key);
      } else {
        model.put(key, random.nextLong());
        any.put(key, model.get(key));
      }
    }
  }

  private void playAndCheck(Index<Purse> byGold, Ranking board) {
    play();
    assertThat(byGold.keys(null, KEYS).items()).isEqualTo(poorestFirst());
    assertThat(byGold.page(null, KEYS).items())
        .hasSameSizeAs(model.keySet())
        .allMatch(item -> item.value().coins() == model.get(item.key()));
    assertThat(new IndexAudit(byGold).run()).isEmpty();
    board.catchUp().join();
    assertThat(board.top(KEYS))
        .extracting(Ranking.Place::key)
        .isEqualTo(byGold.descending().keys(null, KEYS).items());
  }

  private List<String> poorestFirst() {
    return model.keySet().stream().sorted(Comparator.comparing(model::get)).toList();
  }
}
