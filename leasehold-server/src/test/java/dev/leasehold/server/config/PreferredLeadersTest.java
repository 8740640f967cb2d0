package dev.leasehold.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PreferredLeadersTest {
  /** Each letter of a group is the host of one of its replicas. */
  private static Map<Group, Address> leaders(
      String coordinators, int directories, String... shards) {
    return PreferredLeaders.of(
        ClusterFile.create(
            servers(coordinators, 1000),
            directories,
            IntStream.range(0, shards.length)
                .mapToObj(shard -> servers(shards[shard], 2000 + 100 * shard))
                .toList()));
  }

  private static List<Address> servers(String hosts, int port) {
    return IntStream.range(0, hosts.length())
        .mapToObj(i -> new Address(hosts.substring(i, i + 1), port + 10 * i))
        .toList();
  }

  private static String hosts(Map<Group, Address> leaders, Group.Kind kind) {
    leaders.forEach((group, leader) -> assertThat(group.replicas()).contains(leader));
    return leaders.keySet().stream()
        .filter(group -> group.kind() == kind)
        .map(group -> leaders.get(group).host())
        .sorted()
        .collect(Collectors.joining());
  }

  @Test
  void shardsThatListTheSameHostsAreLedByEachInTurn() {
    var leaders = leaders("xyz", 3, "abc", "abc", "abc", "abc", "abc", "abc");
    assertThat(hosts(leaders, Group.Kind.SHARD)).isEqualTo("aabbcc");
    assertThat(hosts(leaders, Group.Kind.DIRECTORY)).isEqualTo("xyz");
    assertThat(hosts(leaders, Group.Kind.LEASES)).isEmpty();
  }

  @Test
  void earlierShardsMoveAsideForOneThatHasNoChoice() {
    assertThat(hosts(leaders("x", 1, "abb", "cbb", "cdd", "aaa"), Group.Kind.SHARD))
        .isEqualTo("abcd");
  }

  @Test
  void partitionsAvoidTheHostsThatLeadShards() {
    var leaders = leaders("abc", 1, "abc", "abc");
    assertThat(hosts(leaders, Group.Kind.SHARD)).isEqualTo("ab");
    assertThat(hosts(leaders, Group.Kind.DIRECTORY)).isEqualTo("c");
  }

  @Test
  void partitionsOnOneHostGoToDifferentProcesses() {
    assertThat(leaders("aaa", 3).values().stream().map(leader -> leader.port() / 10))
        .containsExactly(100, 101, 102);
  }
}
