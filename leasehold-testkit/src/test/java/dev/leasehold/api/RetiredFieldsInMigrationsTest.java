package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function down that leaves a field which the build without versions drops. */
class RetiredFieldsInMigrationsTest {
  record WithGems(String name, long gold, long gems) {}

  @Retired("gems")
  record Retiring(String name, long gold) {}

  private static final String FIXED = "If it fails, take it off the known issues";
  private static final Migration IDLE = Migration.json(1, json -> {}, json -> {});

  private final EmbeddedCluster cluster = EmbeddedCluster.start();

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void storeWithGems(String key) {
    try (Leasehold first = cluster.member()) {
      first.table("hero", Codecs.json(WithGems.class)).put(key, new WithGems("Bo", 5, 3));
    }
  }

  private <V> Table<V> version1(Class<V> type) {
    return cluster.member().table("hero", Codecs.versioned(Codecs.json(type), IDLE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatSetsItIsRefused(boolean anEarlierBuildHadIt) {
    if (anEarlierBuildHadIt) {
      storeWithGems("bo");
    }
    Table<Retiring> old = cluster.member().table("hero", Codecs.json(Retiring.class));
    old.put("ada", new Retiring("Ada", 1));
    Table<WithGems> fresh = version1(WithGems.class);

    assertThatThrownBy(() -> fresh.put("ada", new WithGems("Ada", 2, 7)))
        .hasMessageContainingAll("retired", "gems", "Mend that function");

    assertThat(old.get("ada")).isEqualTo(new Retiring("Ada", 1));
  }

  @Test
  void aRollbackNamesTheKeyThatHasSetIt() {
    try (Leasehold old = cluster.member()) {
      old.table("hero", Codecs.json(Retiring.class)).put("ada", new Retiring("Ada", 1));
    }
    Table<WithGems> fresh = version1(WithGems.class);
    cluster.migrate("hero", 1);
    fresh.put("ada", new WithGems("Ada", 1, 7));

    assertThatThrownBy(() -> cluster.migrate("hero", 0)).hasMessageContainingAll("ada", "gems");

    assertThat(fresh.get("ada").gems).isEqualTo(7);
  }

  @Test
  void oneThatOnlyLingersInAValueStopsNoRollback() {
    storeWithGems("bo");
    try (Leasehold old = cluster.member()) {
      old.table("hero", Codecs.json(Retiring.class)).put("ada", new Retiring("Ada", 1));
    }
    Table<Retiring> fresh = version1(Retiring.class);
    cluster.migrate("hero", 1);

    cluster.migrate("hero", 0);

    Table<Retiring> old = cluster.member().table("hero", Codecs.json(Retiring.class));
    assertThat(old.get("bo")).isEqualTo(new Retiring("Bo", 5)).isEqualTo(fresh.get("bo"));
  }

  @Retired("gems")
  record Asked(String name, long gold) {
    public boolean isRich() {
      return gold > 1000;
    }
  }

  @Test
  void knownIssueVersion1DropsItIfItsClassHasAGetter() {
    Table<Asked> old =
        cluster.member().table("hero", Codecs.versioned(Codecs.json(Asked.class), 1));
    Migration idle = Migration.json(2, json -> {}, json -> {});
    Table<WithGems> fresh =
        cluster.member().table("hero", Codecs.versioned(Codecs.json(WithGems.class), idle));

    fresh.put("ada", new WithGems("Ada", 1, 7));
    old.update("ada", ada -> new Asked("Ada", 2));

    assertThat(fresh.get("ada").gems).as(FIXED).isZero();
  }

  @Test
  void knownIssueAnOldBuildPassesOverItInAnEventThatWasNotCompared() {
    Topic<Retiring> old = new Topic<>("news", Codecs.json(Retiring.class));
    try (Leasehold first = cluster.member()) {
      emit(first, old, new Retiring("Bo", 1));
    }
    emit(
        cluster.member(),
        new Topic<>("news", Codecs.versioned(Codecs.json(WithGems.class), IDLE)),
        new WithGems("Ada", 1, 7));

    List<Retiring> news = new ArrayList<>();
    cluster.member().events(old).forEach(event -> news.add(event.value()));

    assertThat(news).as(FIXED).contains(new Retiring("Ada", 1));
  }

  private static <E> void emit(Leasehold member, Topic<E> topic, E event) {
    Command<Long, Void, Void> emit =
        new Command<>(
            "emit",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.emit(topic, event);
              return null;
            });
    member.table("desk", Codecs.int64()).apply("a", emit, null);
  }
}
