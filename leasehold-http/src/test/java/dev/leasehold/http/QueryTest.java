package dev.leasehold.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.http.Client.Reply;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class QueryTest {
  private static final long BIG = 1L << 53;

  record Lot(String type, long price, Instant ends) {}

  @AutoClose final Game game = new Game();
  final Table<Lot> lots = game.member.table("lot", Codecs.json(Lot.class));
  final Client client = game.client("market", "read:lot");

  QueryTest() {
    lots.index("type", "price").create();
    lots.index("-ends").create();
    lots.put("a", new Lot("sword", BIG + 1, Instant.parse("2027-01-05T12:00:00Z")));
    lots.put("b", new Lot("sword", BIG, Instant.parse("2027-01-05T12:00:00.5Z")));
    lots.put("c", new Lot("sword", 9, Instant.parse("2027-01-05T13:00:00Z")));
    lots.put("d", new Lot("7", 10, Instant.parse("2027-01-05T11:00:00Z")));
  }

  private Reply ask(String query) {
    return client.send("POST", "tables/lot/query", "{" + query + "}");
  }

  private List<String> keys(String query) {
    return ask(query).is(200).json().findValuesAsText("key");
  }

  @Test
  void valuesAreComparedAsTheirFieldsAreStored() {
    String swords = "'index':['type','price'],'where':['sword']";
    assertThat(keys(swords)).containsExactly("c", "b", "a");
    assertThat(keys(swords + ",'above':'" + BIG + "'")).containsExactly("a");
    assertThat(keys(swords + ",'atLeast':9,'atMost':'" + BIG + "','descending':true"))
        .containsExactly("b", "c");
    assertThat(keys("'index':['type','price'],'where':['7','10']")).containsExactly("d");
    assertThat(keys("'index':['type','price'],'startingWith':'sw'")).hasSize(3);
    assertThat(keys("'index':['-ends'],'below':'2027-01-05T13:00:00.2+01:00'"))
        .containsExactly("a", "d");

    Reply first = ask(swords + ",'limit':2");
    assertThat(first.text()).contains("'price':'" + BIG + "'");
    assertThat(keys(swords + ",'after':" + first.json().get("next"))).containsExactly("a");
  }

  @Test
  void aBadQueryIsRefusedAndCreatesNothing() {
    ask("'index':['price']").is(409, "no-index");
    assertThat(lots.indexes()).hasSize(2);
    for (String bad :
        List.of(
            "'where':[null]",
            "'where':['a',1,2]",
            "'limit':0",
            "'after':'x'",
            "'order':1",
            "'where':'a'")) {
      ask("'index':['type','price']," + bad).is(400, "bad-request");
    }
    ask("'index':[]").is(400, "bad-request");
    ask("'index':['type','price'],'where':['sword','1e999']").is(200);
    ask("'index':['type','price'],'where':['sword'," + (BIG + 1) + "]").is(400, "bad-value");
    ask("'index':['-ends'],'below':1e9999999999").is(400);
  }
}
