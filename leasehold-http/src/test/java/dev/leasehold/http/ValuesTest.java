package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.http.Game.Item;
import dev.leasehold.http.Game.Player;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ValuesTest {
  private static final String BIG = "9007199254740993";

  @AutoClose final Game game = new Game();
  final Client admin = game.admin;

  @Test
  void wideNumbersTravelAsStringsWhereverTheyStand() {
    String hoard =
        ("{'boxed':'BIG','longs':['-BIG'],'byName':{'a':'BIG'},'price':'0.10000000000000000001',"
                + "'ratio':-0.0,'prize':{'@type':'Chest','contents':[{'@type':'Coins','amount':'BIG'}]},"
                + "'rank':'PAGE','seen':'2027-01-05T12:00:00.123456789Z','id':null,'blob':'/w==',"
                + "'tags':['x'],'best':{'kind':'BIG','serial':'BIG','rune':null},'anything':{'n':[1.5,2]}}")
            .replace("BIG", BIG);
    admin.put("hoard/h", hoard).is(204);
    assertThat(admin.get("hoard/h").text()).isEqualTo(hoard);
    assertThat(game.hoards.get("h").boxed).isEqualTo(Long.parseLong(BIG));

    admin
        .put("hoard/i", "{'prize':{'amount':'" + BIG + "','@type':'Coins'},'ratio':1e300}")
        .is(204);
    assertThat(game.hoards.get("i").prize).isEqualTo(new Game.Coins(Long.parseLong(BIG)));
    admin.put("gold/a", "'" + Long.MIN_VALUE + "'").is(204);
    assertThat(game.gold.get("a")).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void aNumberThatMayHaveBeenRoundedIsRefused() {
    admin.put("gold/a", "9007199254740991").is(204);
    for (String bad :
        List.of(
            "9007199254740992",
            "-9007199254740992",
            "1e18",
            "1e999999999",
            "1.5",
            "'1.5'",
            "'x'",
            "''",
            "'9223372036854775808'",
            "true",
            "null",
            "[1]")) {
      admin.put("gold/a", bad).is(400, "bad-value");
    }
    assertThat(admin.put("hoard/h", "{'longs':[1," + BIG + "]}").is(400).text())
        .contains("$.longs[1]");
    admin.put("hoard/h", "{'anything':" + BIG + "}").is(400, "bad-value");
    assertThat(game.gold.get("a")).isEqualTo(9007199254740991L);
  }

  @Test
  void whatJavaCouldNotReadIsNotStored() {
    for (String bad :
        List.of(
            "{'gold':1,'level':-1}",
            "{'gold':null}",
            "{'level':3000000000}",
            "{'level':1.5}",
            "{'items':{}}",
            "{'items':[{'kind':'\\ud800'}]}",
            "[]",
            "'ada'")) {
      admin.put("player/ada", bad).is(400, "bad-value");
    }
    for (String bad :
        List.of("{'rank':'KING'}", "{'prize':{'@type':'Cake'}}", "{'seen':'today'}")) {
      admin.put("hoard/h", bad).is(400, "bad-value");
    }
    for (String bad :
        List.of("", "{", "{} {}", "{'gold':1,'gold':2}", "[".repeat(101) + "]".repeat(101))) {
      admin.put("player/ada", bad).is(400, "bad-request");
    }
    admin.put("note/n", "5").is(400, "bad-value");
    admin.put("blob/b", "'not base64!'").is(400, "bad-value");
    assertThat(game.players.get("ada")).isNull();
  }

  @Test
  void aFieldThatTheClassWouldDropIsRefusedAndStopsNoOtherWrite() {
    assertThat(admin.put("player/ada", "{'glod':5}").is(400, "bad-value").text()).contains("glod");
    assertThat(admin.put("player/ada", "{'items':[{'glow':5}]}").is(400).text()).contains("glow");
    assertThat(admin.put("hoard/h", "{'former':5}").is(400, "bad-value").text()).contains("former");
    assertThat(admin.put("hoard/h", "{'cached':'x'}").is(400, "bad-value").text())
        .contains("cached");
    game.players.put("ada", new Player(1, 1, List.of(new Item("axe", 1, null))));
    admin.put("player/bo", "{'gold':5}").is(204);
  }

  @Test
  void aBadValueIsExplainedWithNoAdviceToChangeTheClass() {
    assertThat(whyRefused("player/ada", "{'Gold':5}"))
        .isEqualTo("dev.leasehold.http.Game$Player has no field 'Gold'");
    assertThat(whyRefused("player/ada", "{'items':[{'Kind':'axe'}]}"))
        .endsWith("Game$Item has no field 'Kind'");
    assertThat(whyRefused("player/ada", "{'gold':5,'level':1,'items':[],'gems':2}"))
        .contains("Game$Player with the fields [gems]", "class has no place", "Check the names");
    assertThat(whyRefused("player/ada", "{'gold':null}"))
        .endsWith("Game$Player.gold cannot be stored as it was sent: null would read as 0");
    assertThat(whyRefused("hoard/h", "{'rank':1}")).contains("rank").doesNotContain("@");
    assertThat(whyRefused("player/ada", "{'level':1.5}"))
        .contains("level", "1.5")
        .doesNotContain("Source", "CoercionConfig");
  }

  private String whyRefused(String key, String body) {
    return admin.put(key, body).is(400, "bad-value").json().get("detail").asText();
  }

  @Test
  void anInstantIsStoredInUtc() {
    admin.put("hoard/h", "{'seen':'2027-01-05T12:00:00.1234560+00:00'}").is(204);
    admin.put("hoard/h", "{'seen':'2027-01-05T12:00:00.000Z'}").is(204);
    admin.put("hoard/h", "{'seen':'2027-01-05T12:00:00+02:00'}").is(204);
    assertThat(admin.get("hoard/h").json().get("seen").asText()).isEqualTo("2027-01-05T10:00:00Z");
  }

  @Test
  void aClientDropsAFieldThatItLacksOnlyIfItSaysSo() {
    String old = "{'gold':2,'level':1,'items':[{'kind':'axe','serial':1}]}";
    game.players.put("ada", new Player(1, 1, List.of(new Item("axe", 1, null))));
    admin.put("player/ada", old).is(204);

    Player enchanted = new Player(1, 1, List.of(new Item("axe", 1, "fire")));
    game.players.put("ada", enchanted);
    assertThat(admin.put("player/ada", old).is(409, "would-drop-fields").text())
        .contains("$.items[0].rune");
    admin.put("player/ada", "{'gold':9}").is(409, "would-drop-fields");
    assertThat(game.players.get("ada")).isEqualTo(enchanted);

    String cap = "},{'kind':'cap','serial':2}]";
    admin.put("player/ada", old.replace("}]", ",'rune':'ice'" + cap)).is(409, "would-drop-fields");
    admin.put("player/ada", old.replace("}]", ",'rune':'fire'" + cap)).is(204);
    admin.put("player/ada?drop-fields=true", old).is(204);
    assertThat(game.players.get("ada").items()).containsExactly(new Item("axe", 1, null));
  }

  @Test
  void anyTextIsAKey() {
    for (String key :
        List.of("a/b", "/", "a b+c", "剣士🗡", "100%?#&=", "..", "../gold/keys/a", "\0\n")) {
      String escaped = URLEncoder.encode(key, StandardCharsets.UTF_8);
      admin.put("note/" + escaped.replace("+", "%20"), "'🗡'").is(204);
      assertThat(game.notes.get(key)).isEqualTo("🗡");
      assertThat(admin.send("GET", "tables/note/keys?key=" + escaped, "").json().asText())
          .isEqualTo("🗡");
    }
    admin.get("note/a/b").is(200);
    admin.get("note/a%20b+c").is(200);
    for (String bad : List.of("", "%ff", "%ed%a0%80", "k".repeat(1025), "a?ttl=5")) {
      admin.get("note/" + bad).is(400, "bad-request");
    }
  }

  @Test
  void severalKeysAreReadAtOnce() {
    IntStream.range(0, 40).forEach(i -> game.gold.put("k" + i, (long) i));
    List<String> keys = IntStream.range(0, 50).mapToObj(i -> "'k" + i + "'").toList();
    JsonNode values =
        admin.send("POST", "tables/gold/get", "{'keys':" + keys + "}").is(200).json().get("values");
    assertThat(values).hasSize(40);
    assertThat(values.get("k39").textValue()).isEqualTo("39");
    admin.send("POST", "tables/gold/get", "{'keys':[1]}").is(400);
    admin
        .send("POST", "tables/gold/get", "{'keys':" + Collections.nCopies(1001, "'k'") + "}")
        .is(413);
  }

  @Test
  void aMalformedCallRunsNothing() {
    game.gold.put("a", 1L);
    admin.run(newKey(), "pay", "1", "gold/a").is(400, "bad-request");
    admin.run(newKey(), "pay", "1", "gold/a", "gold/a").is(400, "bad-request");
    admin.run(newKey(), "sum", "1", "gold/a").is(400, "bad-value");
    admin.run(newKey(), "spend", "{}", "player/a").is(400, "bad-value");
    String keys = "'keys':[{'table':'player','key':'a'}]";
    admin.send("POST", "procedures/spend/1", "{" + keys + "}", KEY, newKey()).is(400, "bad-value");
    admin
        .send("POST", "procedures/spend/1", "{" + keys + ",'arg':1}", KEY, newKey())
        .is(400, "bad-request");
    admin.send("POST", "procedures/spend/2", "{}", KEY, newKey()).is(501, "not-served");
    assertThat(admin.send("GET", "procedures/spend/1", "").is(405).header("allow"))
        .isEqualTo("POST");
    admin.send("GET", "tables/gold", "").is(404, "no-route");
  }

  @Test
  void aViewGivesItsTimeToLiveAndAPutKeepsIt() {
    Client sessions =
        game.serve(
            game.member,
            http -> http.through(game.notes.expiringAfter(Duration.ofMinutes(5))).start());
    sessions.put("note/n", "'a'").is(204);
    admin.put("note/n", "'b'").is(204);
    game.cluster.advanceTime(Duration.ofMinutes(6));
    admin.get("note/n").is(404, "absent");
  }
}
