package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DifferencesTest {
  private static List<String> between(String before, String after) {
    return Differences.between(bytes(before), bytes(after));
  }

  private static byte[] bytes(String json) {
    return json == null ? null : json.replace('\'', '"').getBytes(UTF_8);
  }

  @Test
  void namesEachFieldAndItemThatChanged() {
    assertThat(
            between(
                "{'gold':5,'bag':['axe','gem','gem'],'pet':{'age':1,'name':'Rex'}}",
                "{'gold':5,'bag':['sword#17','axe'],'pet':{'age':2,'name':'Rex'},'fame':0}"))
        .containsExactly(
            "bag: - 2 x gem", "bag: + sword#17", "pet.age: 1 -> 2", "fame: (none) -> 0");
  }

  @Test
  void aSecondCopyOfAnItemShowsAndAMoveDoesNot() {
    assertThat(between("['axe']", "['axe','axe']")).containsExactly("+ axe");
    assertThat(between("['axe','bow']", "['bow','axe']")).containsExactly("reordered");
  }

  @Test
  void aPlayersTextCannotPassForAChange() {
    assertThat(between("{'a.b':'true'}", "{'a.b':'x; bag: + sword'}"))
        .containsExactly("\"a.b\": \"true\" -> \"x; bag: + sword\"");
    assertThat(between("1", "'1'")).containsExactly("1 -> \"1\"");
  }

  @Test
  void noDigitIsRoundedAway() {
    assertThat(between("0.10000000000000000001", "0.10000000000000000002"))
        .containsExactly("0.10000000000000000001 -> 0.10000000000000000002");
  }

  @Test
  void otherValuesAreShownWhole() {
    assertThat(between(null, "{'a':1}")).containsExactly("(none) -> {\"a\":1}");
    assertThat(between("1 apple", "1 pear")).containsExactly("1 apple -> 1 pear");
    assertThat(Differences.between(ByteBuffer.allocate(8).putLong(70).array(), null))
        .containsExactly("70 -> (none)");
    assertThat(between("{'a':1}", "{ 'a': 1 }"))
        .containsExactly("the same JSON, written differently");
    assertThat(between("x", "x")).isEmpty();
  }

  @Test
  void aLongListSaysHowMuchItLeavesOut() {
    assertThat(between("[]", IntStream.range(0, 70).boxed().toList().toString()))
        .hasSize(51)
        .endsWith("and 20 more");
  }
}
