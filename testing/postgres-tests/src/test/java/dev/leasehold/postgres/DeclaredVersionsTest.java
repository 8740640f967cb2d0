package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Migrations and {@code clear} use nothing that only the bundled store has. */
@Timeout(180)
class DeclaredVersionsTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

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

  private static <V> Command<V, V, Void> later(Codec<V> codec) {
    return new Command<>(
        "later",
        1,
        codec,
        Codecs.none(),
        (cell, value) -> {
          cell.schedule("again", cell.now().plus(Duration.ofDays(1)), later(codec), value);
          cell.emit(new Topic<>("news", codec), value);
          return null;
        });
  }

  @Test
  void valuesAndTimersGoUpAndDownAndTheTableIsCleared() throws Exception {
    SERVER.sql("create database game");
    try (var cluster = EmbeddedCluster.start(PostgresStore.at(SERVER.postgres.url("game")))) {
      Map<String, Old> values = new HashMap<>();
      for (int i = 0; i < 3000; i++) {
        values.put("p" + i, new Old(i));
      }
      try (Leasehold old = member(cluster, OLD)) {
        old.table("purse", OLD).history().keepFor(Duration.ofDays(1));
        old.table("purse", OLD).putAll(values);
        old.table("purse", OLD).apply("p1", later(OLD), new Old(7));
      }
      Leasehold fresh = member(cluster, NEW);
      fresh.table("purse", NEW).apply("p2", later(NEW), new Purse(8));

      cluster.migrate("purse", 1);

      assertThatThrownBy(() -> cluster.member().table("purse", OLD)).hasMessageContaining("--to 0");
      try (Leasehold dropped = member(cluster, Codecs.versioned(Codecs.json(Purse.class), 1))) {
        assertThat(dropped.timers().of("purse", "p1", null, 1).items().get(0).argument())
            .asString()
            .isEqualTo("{\"@leasehold.v\":1,\"coins\":7}");
      }

      cluster.migrate("purse", 0);

      Table<Old> back = member(cluster, OLD).table("purse", OLD);
      assertThat(back.getAll(values.keySet())).isEqualTo(values);
      assertThat(back.history().list("p9", null, 10).entries()).hasSize(3);
      assertThat(back.clear()).isEqualTo(3000);
      assertThat(back.getAll(values.keySet())).isEmpty();
    }
  }

  private static Leasehold member(EmbeddedCluster cluster, Codec<?> codec) {
    return cluster.member(
        builder -> builder.register(later(codec)).timeout(Duration.ofSeconds(30)));
  }
}
