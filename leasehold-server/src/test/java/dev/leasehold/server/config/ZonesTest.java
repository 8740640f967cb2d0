package dev.leasehold.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonesTest {
  @TempDir Path folder;

  /** Each letter is the zone of a replica on a host of its own. The coordinator comes first. */
  private static ClusterFile cluster(String... groups) {
    Zones zones = Zones.NONE;
    List<List<Address>> lists = new ArrayList<>();
    for (String group : groups) {
      List<Address> replicas = new ArrayList<>();
      for (int i = 0; i < group.length(); i++) {
        String host = "h" + lists.size() + i;
        replicas.add(new Address(host, 7400));
        zones = zones.with(group.substring(i, i + 1), host);
      }
      lists.add(replicas);
    }
    return ClusterFile.create(lists.get(0), 1, lists.subList(1, lists.size())).withZones(zones);
  }

  private static List<String> sentences(ClusterFile cluster) {
    return Survival.of(cluster).stream().map(Survival::sentence).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "aabbcc, SURVIVES_A_RESTART, ''",
    "abcde, SURVIVES_A_RESTART, ''",
    "aabbc, SERVES_UNTIL_A_RESTART, ab",
    "abc, SERVES_UNTIL_A_RESTART, abc",
    "aaabbc, STOPS, a",
    "aaabbb, STOPS, ab",
    "abb, STOPS, b",
    "a, STOPS, a"
  })
  void aLayoutIsJudgedByItsWorstZone(String zones, Survival.Outcome outcome, String worst) {
    Survival survival = Survival.of(cluster(zones)).get(0);
    assertThat(survival.outcome()).isEqualTo(outcome);
    assertThat(String.join("", survival.worst())).isEqualTo(worst);
  }

  @Test
  void groupsThatFareAlikeShareASentence() {
    assertThat(sentences(cluster("aabbcc", "aab", "abcabc")))
        .containsExactly(
            "coordinator, shard-1: can lose any one zone, and then restart one more server.",
            "Warning: losing zone a stops shard-0.");
  }

  @Test
  void withoutZonesOnlyHostsAreSpokenOf() {
    assertThat(sentences(cluster("aaaaa").withZones(Zones.NONE)))
        .containsExactly(
            "coordinator: can lose any one host, and then restart one more server. The cluster file names no zones.");
  }

  @Test
  void leadersAreSpreadOverZonesThoughEveryHostIsIdle() {
    ClusterFile cluster = cluster("aabbcc", "aabbcc", "aabbcc");
    assertThat(PreferredLeaders.of(cluster).values().stream().map(cluster.zones()::of))
        .containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void anEditChangesOnlyTheZoneThatGainsAHost() throws IOException {
    Path file = folder.resolve("cluster.properties");
    cluster("abc").withZones(Zones.NONE).write(file);
    Files.writeString(
        file, "zone.b = h01 , [::1]\nzone.a=h00\nzone.c=h02\n", StandardOpenOption.APPEND);
    Address old = new Address("h02", 7400);
    Address successor = new Address("new", 7400);
    ClusterFile before = ClusterFile.read(file);
    assertThat(before.zones().of(new Address("::1", 1))).isEqualTo("b");
    assertThatThrownBy(() -> before.replacing(old, successor))
        .hasMessageContaining("the host new is in no zone");

    ClusterFile after =
        before.edit(file, c -> c.withZones(c.zones().with("c", "new")).replacing(old, successor));
    assertThat(ClusterFile.read(file)).isEqualTo(after);
    assertThat(file).content().endsWith("zone.b = h01 , [::1]\nzone.a=h00\nzone.c=h02,new\n");
  }

  @ParameterizedTest
  @CsvSource({
    "zone.d=h00, both the zones a and d",
    "zone.d=, lists no host",
    "zone.d=x:7400, without their ports",
    "zone.=x, is not a zone's name",
    "zone.a=x, set twice"
  })
  void aWrongLineIsNamed(String line, String complaint) throws IOException {
    Path file = folder.resolve("cluster.properties");
    cluster("abc").write(file);
    Files.writeString(file, line, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining(complaint);
  }
}
