package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTest {
  private static Address replica(int letter) {
    return new Address(Character.toString(Character.toLowerCase(letter)), 1);
  }

  private static List<List<Address>> lists(String letters) {
    return Stream.of(letters.split(" "))
        .map(list -> list.chars().mapToObj(ElectionTest::replica).toList())
        .toList();
  }

  /** The first voter is the candidate. One with a capital letter counts in full. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "two of three that have caught up, abc, AB, B",
    "a restarted voter of three, abc, Abb, ''",
    "a restarted candidate of three, abc, aB, ''",
    "all of three, abc, Abc, bc",
    "all of three for a restarted candidate, abc, aBC, BC",
    "a restarted third of five, abcde, ABcd, ''",
    "three of five for a restarted candidate, abcde, aBCD, BCD",
    "a restarted fourth of six that votes last, abcdef, ABCd, BCd",
    "a restarted fourth of six that votes first, abcdef, AdBC, dBC",
    "a restarted fourth of six that stands, abcdef, dABC, ABC",
    "only two of six in full, abcdef, ABcde, ''",
    "all of six, abcdef, abcdef, bcdef",
    "a stranger, abcdef, ABXd, ''",
    "three of the new list that are two of the old, abcdeg abcdef, ABGcd, ''",
    "three of the old list that are two of the new, abcdeg abcdef, ABFcd, ''",
    "three of both lists, abcdeg abcdef, ABCd, BCd",
    "the outgoing replica's vote, abd abc, ADC, DC",
    "all of the new list and one of the old in full, abd abc, AbD, ''",
    "three newcomers to a group that grows, abcdef abc, DEFab, ''",
  })
  void raftSeesGrantsOnlyOnceSomeVoterMustRemember(
      String name, String lists, String voters, String counted) {
    char candidate = voters.charAt(0);
    Election<Character> election =
        Election.among(lists(lists), replica(candidate), Character.isUpperCase(candidate), 0);
    StringBuilder released = new StringBuilder();
    for (int i = 1; i < voters.length(); i++) {
      char voter = voters.charAt(i);
      election
          .granted(replica(voter), Character.isUpperCase(voter), voter, 0)
          .forEach(released::append);
    }
    assertThat(released).as(name).hasToString(counted);
  }

  @Test
  void aLateVoteDoesNotCount() {
    Election<String> election = Election.among(lists("abc"), replica('a'), true, 0);
    assertThat(election.granted(replica('b'), true, "b", Election.OPEN_NANOS + 1)).isEmpty();
  }
}
