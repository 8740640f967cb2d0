package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Mirror;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Ranking;
import dev.leasehold.Ranking.Place;
import dev.leasehold.Table;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class MirrorTest {
  record Score(BigDecimal points, Instant reachedAt, String name) {
    Score(long points) {
      this(BigDecimal.valueOf(points), Instant.EPOCH, "");
    }
  }

  private static class Copy implements Mirror.Handler<Score> {
    final Map<String, Score> values = new HashMap<>();
    final List<String> calls = new ArrayList<>();

    @Override
    public void handle(List<Mirror.Update<Score>> updates) throws Exception {
      updates.forEach(update -> values.compute(update.key(), (key, old) -> update.value()));
    }

    @Override
    public void loading() throws Exception {
      calls.add("loading");
      values.clear();
    }

    @Override
    public void loaded() {
      calls.add("loaded");
    }
  }

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold member =
      cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  private final Table<Score> scores = member.table("score", Codecs.json(Score.class));

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Map<String, Score> fill(int keys) {
    scores.changes().keepFor(Duration.ofHours(1));
    Map<String, Score> all =
        IntStream.range(0, keys)
            .boxed()
            .collect(Collectors.toMap(i -> "p" + i, i -> new Score(i), (a, b) -> a, HashMap::new));
    scores.putAll(all);
    return all;
  }

  @Test
  void aMirrorGivesThePresentValuesAndWhatChangesWhileAndAfterItReadsThem() {
    Map<String, Score> expected = fill(12_000);
    Copy copy =
        new Copy() {
          @Override
          public void handle(List<Mirror.Update<Score>> updates) throws Exception {
            if (values.isEmpty()) {
              for (String key : List.of(updates.get(0).key(), "p11999")) {
                scores.delete(key);
                expected.remove(key);
              }
            }
            super.handle(updates);
          }
        };
    try (Mirror mirror = scores.mirror(copy)) {
      mirror.catchUp().join();
      assertThat(copy.values).hasSize(11_998).isEqualTo(expected);

      scores.expiringAfter(Duration.ofDays(1)).put("new", new Score(5));
      scores.erase("p500");
      mirror.catchUp().join();
      assertThat(copy.values).containsEntry("new", new Score(5)).doesNotContainKey("p500");
      assertThat(copy.calls).containsExactly("loading", "loaded");
    }
  }

  @Test
  void aHandlerThatThrowsGetsTheSameUpdatesAgainAndVersionsRise() {
    fill(1);
    List<Long> versions = new ArrayList<>();
    try (Mirror mirror =
        scores.mirror(
            updates -> {
              updates.forEach(update -> versions.add(update.version()));
              if (versions.size() == 1) {
                throw new IllegalStateException("The search engine is down");
              }
            })) {
      mirror.catchUp().join();
      scores.delete("p0");
      mirror.catchUp().join();
      assertThat(versions).containsExactly(versions.get(0), versions.get(0), versions.get(0) + 1);
    }
  }

  @Test
  void afterAGapInTheChangesItReadsTheTableAgain() throws Exception {
    fill(3);
    CountDownLatch held = new CountDownLatch(1);
    CountDownLatch gap = new CountDownLatch(1);
    Copy copy =
        new Copy() {
          @Override
          public void handle(List<Mirror.Update<Score>> updates) throws Exception {
            held.countDown();
            gap.await();
            super.handle(updates);
          }
        };
    try (Mirror mirror = scores.mirror(copy)) {
      held.await();
      scores.changes().discard();
      scores.delete("p1");
      scores.changes().keepFor(Duration.ofHours(1));
      assertThat(mirror.isReady()).isFalse();
      gap.countDown();

      mirror.catchUp().join();
      assertThat(copy.values).containsOnlyKeys("p0", "p2");
      assertThat(copy.calls).containsExactly("loading", "loading", "loaded");
    }
  }

  @Test
  void aHandlerThatKeepsItsCopyAfterAGapHearsOfTheKeysThatAreGone() throws Exception {
    fill(3);
    CountDownLatch held = new CountDownLatch(1);
    CountDownLatch gap = new CountDownLatch(1);
    Map<String, Long> versions = new HashMap<>();
    Copy copy = new Copy();
    try (Mirror mirror =
        scores.mirror(
            updates -> {
              held.countDown();
              gap.await();
              updates.forEach(update -> versions.put(update.key(), update.version()));
              copy.handle(updates);
            })) {
      held.await();
      scores.changes().discard();
      scores.delete("p1");
      scores.erase("p2");
      scores.changes().keepFor(Duration.ofHours(1));
      gap.countDown();
      mirror.catchUp().join();
      assertThat(copy.values).containsOnlyKeys("p0");

      long deleted = versions.get("p1");
      scores.put("p1", new Score(1));
      mirror.catchUp().join();
      assertThat(versions.get("p1")).isGreaterThan(deleted);
    }
  }

  @Test
  void aHandlerThatThrowsAnErrorIsCalledAgain() {
    fill(1);
    List<String> keys = new ArrayList<>();
    try (Mirror mirror =
        scores.mirror(
            updates -> {
              keys.add(updates.get(0).key());
              if (keys.size() == 1) {
                throw new OutOfMemoryError("One array was too large");
              }
            })) {
      mirror.catchUp().join();
      assertThat(keys).containsExactly("p0", "p0");
    }
  }

  @Test
  void aRankingGivesTheTopAKeysRankAndItsNeighbours() {
    fill(1000);
    try (Ranking board = scores.ranking("points")) {
      assertThat(board.size()).isEqualTo(1000);
      assertThat(board.top(2))
          .containsExactly(
              new Place(1, "p999", BigDecimal.valueOf(999)),
              new Place(2, "p998", BigDecimal.valueOf(998)));
      assertThat(board.placeOf("p100")).contains(new Place(900, "p100", BigDecimal.valueOf(100)));
      assertThat(board.around("p998", 2)).extracting(Place::rank).containsExactly(1L, 2L, 3L, 4L);
      assertThat(board.around("p0", 1)).extracting(Place::key).containsExactly("p1", "p0");
      assertThat(board.from(1000, 5)).containsExactly(new Place(1000, "p0", BigDecimal.ZERO));
      assertThat(board.from(5000, 5)).isEmpty();

      scores.put("p100", new Score(new BigDecimal("-12.5"), Instant.EPOCH, ""));
      scores.put("p999", new Score(null, Instant.EPOCH, ""));
      board.catchUp().join();
      assertThat(board.placeOf("p100")).contains(new Place(999, "p100", new BigDecimal("-12.5")));
      assertThat(board.placeOf("p999")).isEmpty();
      assertThat(board.around("nobody", 3)).isEmpty();
    }
  }

  @Test
  void tiesGoByTheNextFieldAndThenByName() {
    fill(0);
    scores.put("late", new Score(BigDecimal.TEN, Instant.ofEpochSecond(9), ""));
    scores.put("z-early", new Score(BigDecimal.TEN, Instant.ofEpochSecond(1), ""));
    scores.put("b-early", new Score(BigDecimal.TEN, Instant.ofEpochSecond(1), ""));
    scores.put("low", new Score(1));
    try (Ranking board = scores.ranking("points", "-reachedAt");
        Ranking golf = scores.ranking("-points")) {
      assertThat(board.top(9))
          .extracting(Place::key)
          .containsExactly("b-early", "z-early", "late", "low");
      assertThat(golf.top(2))
          .containsExactly(
              new Place(1, "low", BigDecimal.ONE), new Place(2, "b-early", BigDecimal.TEN));
    }
  }

  @Test
  void aMemberThatIsCutOffShowsWhatItHadAndCatchesUpAfterwards() {
    fill(2);
    Leasehold other = cluster.member(builder -> builder.timeout(Duration.ofSeconds(1)));
    try (Ranking board = other.table("score", Codecs.json(Score.class)).ranking("points")) {
      catchUp(board);
      try (Fault unused = cluster.cutOff(other)) {
        scores.put("p0", new Score(7));
        assertThatThrownBy(board.catchUp()::join).hasCauseInstanceOf(NotAppliedException.class);
        assertThat(board.lag()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        assertThat(board.top(1).get(0).key()).isEqualTo("p1");
      }
      catchUp(board);
      assertThat(board.top(1).get(0).key()).isEqualTo("p0");

      other.close();
      assertThatThrownBy(board::size)
          .isInstanceOf(NotAppliedException.class)
          .hasMessageContaining("closed");
      assertThatThrownBy(board.catchUp()::join).hasMessageContaining("closed");
    }
  }

  private static void catchUp(Ranking board) {
    while (!board.catchUp().handle((done, failure) -> failure == null).join()) {
      assertThat(board.lag()).isLessThan(Duration.ofMinutes(1));
    }
  }

  @Test
  void aScoreThatIsNoNumberIsRefusedInAClassWithVersionsToo() {
    Table<Score> versioned =
        cluster.member().table("versioned", Codecs.versioned(Codecs.json(Score.class), 1));
    versioned.changes().keepFor(Duration.ofMinutes(1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> versioned.ranking("name"))
        .withMessageContaining("must be a number");
  }

  @Test
  void whatCannotWorkIsRefused() {
    assertThatIllegalStateException()
        .isThrownBy(() -> scores.ranking("points"))
        .withMessageContaining("keepFor");
    fill(0);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> scores.ranking("name"))
        .withMessageContaining("number");
    try (Ranking board = scores.ranking("points")) {
      assertThat(board.top(5)).isEmpty();
      assertThatIllegalArgumentException().isThrownBy(() -> board.from(0, 1));
      assertThatIllegalArgumentException().isThrownBy(() -> board.top(-1));
    }
  }
}
