package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a compare-and-set, and the check that a changed cell was set, take for the same value. */
class SameValueTest {
  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold member = cluster.member();

  record OldItem(String name) {}

  record OldPlayer(long gold, List<OldItem> bag) {}

  static final class Item {
    public String name;
    public UUID id = UUID.randomUUID();
  }

  static final class Stats {
    public long sinceMillis = System.currentTimeMillis();
    public int kills;
  }

  static final class Player {
    public long gold;
    public List<Item> bag = new ArrayList<>();
    public Instant seen = Instant.now();
    public int lives = 3;
    public Stats stats = new Stats();
  }

  private Table<Player> storedByAnOlderBuild() {
    try (Leasehold old = cluster.member()) {
      old.table("players", Codecs.json(OldPlayer.class))
          .put("ada", new OldPlayer(100, List.of(new OldItem("sword"))));
    }
    return member.table("players", Codecs.json(Player.class));
  }

  @Test
  void aDefaultThatDiffersAtEachDecodingIsNotCompared() {
    Table<Player> players = storedByAnOlderBuild();
    Player read = players.get("ada");
    assertThat(players.compareAndSet("ada", read, read)).isTrue();
    read.seen = read.seen.plusSeconds(1);
    assertThat(players.compareAndSet("ada", read, null)).as("once it is stored").isFalse();
  }

  @Test
  void everyOtherFieldBesideItIs() {
    Table<Player> players = storedByAnOlderBuild();
    for (Consumer<Player> change :
        List.<Consumer<Player>>of(
            p -> p.gold++, p -> p.lives--, p -> p.stats.kills++, p -> p.bag.get(0).name = "axe")) {
      Player other = players.get("ada");
      change.accept(other);
      assertThat(players.compareAndSet("ada", other, null)).isFalse();
    }
  }

  static final class Queue {
    public Map<String, Integer> waiting = new LinkedHashMap<>(Map.of("ada", 1));
    public LinkedHashSet<String> served = new LinkedHashSet<>(List.of("ada", "bo"));
    public HashSet<Item> loot = new HashSet<>();

    static Queue sample() {
      Queue queue = new Queue();
      queue.waiting.put("bo", 1);
      for (int i = 0; i < 20; i++) {
        queue.loot.add(new Item());
      }
      return queue;
    }
  }

  private static final List<Consumer<Queue>> REORDERINGS =
      List.of(
          queue -> queue.waiting.put("ada", queue.waiting.remove("ada")),
          queue -> {
            queue.served.remove("ada");
            queue.served.add("ada");
          });

  private static Command<Queue, Void, Void> withoutSet(Consumer<Queue> change) {
    return new Command<>(
        "c",
        1,
        Codecs.none(),
        Codecs.none(),
        (cell, none) -> {
          change.accept(cell.get());
          return null;
        });
  }

  @Test
  void aChangeOfOrderThatIsNeverSetFails() {
    Table<Queue> queues = member.table("queues", Codecs.json(Queue.class));
    queues.put("q", Queue.sample());
    queues.apply("q", withoutSet(queue -> {}), null);
    for (Consumer<Queue> reorder : REORDERINGS) {
      assertThatThrownBy(() -> queues.apply("q", withoutSet(reorder), null))
          .isInstanceOf(UpdateFailedException.class)
          .hasMessageContaining("is in another order");
    }
  }

  @Test
  void aStaleCompareAndSetUndoesNoChangeOfOrder() {
    Table<Queue> queues = member.table("queues", Codecs.json(Queue.class));
    for (Consumer<Queue> reorder : REORDERINGS) {
      queues.put("q", Queue.sample());
      Queue stale = queues.get("q");
      Queue next = queues.get("q");
      reorder.accept(next);
      assertThat(queues.compareAndSet("q", stale, next)).isTrue();
      assertThat(queues.compareAndSet("q", stale, null)).isFalse();
    }
  }

  record Ranks(Map<String, Integer> ranks, Set<String> tags) {}

  @Test
  void anExpectedValueWithNoOrderMatchesAny() {
    Table<Ranks> table = member.table("ranks", Codecs.json(Ranks.class));
    Ranks unordered = new Ranks(new HashMap<>(Map.of("a", 1, "b", 1)), Set.of("a", "b"));
    Ranks earlier = null;
    for (List<String> order : List.of(List.of("a", "b"), List.of("b", "a"))) {
      Map<String, Integer> ranks = new LinkedHashMap<>();
      order.forEach(name -> ranks.put(name, 1));
      table.put("k", new Ranks(ranks, new LinkedHashSet<>(order)));
      assertThat(table.compareAndSet("k", earlier, null)).as("but one that was read").isFalse();
      earlier = table.get("k");
      assertThat(table.compareAndSet("k", unordered, null)).isTrue();
    }
  }
}
