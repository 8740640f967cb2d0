package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.call;
import static dev.leasehold.internal.value.Writes.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A field that need not read back may be stored all the same, and then it counts. */
class ExcusedStateTest {
  static final class Chest {
    public long level;
    private transient List<String> items = new ArrayList<>();
    @JsonIgnore private final Map<String, Object> further = new LinkedHashMap<>();
    private transient long created = System.currentTimeMillis();
    final transient UUID loadedAs = UUID.randomUUID();
    final transient ReentrantLock lock = new ReentrantLock();
    transient boolean migrated;
    transient String cache;

    public List<String> getItems() {
      return items;
    }

    public void setItems(List<String> items) {
      this.items = items;
    }

    public long getCreated() {
      return created;
    }

    public void setCreated(long created) {
      this.created = created;
    }

    @JsonAnyGetter
    Map<String, Object> further() {
      return further;
    }

    @JsonAnySetter
    void add(String name, Object value) {
      further.put(name, value);
    }

    @JsonProperty
    void setRank(long rank) {
      level = rank;
      migrated = true;
    }
  }

  private static final Codec<Chest> CHEST = Codecs.json(Chest.class);
  private static final String EMPTY = "{'level':1,'items':[],'created':5}";

  private static void assertMatches(Codec<?> codec, Value stored, Value expected, boolean matches) {
    assertThat(Sameness.matches(codec, stored, expected, true)).isEqualTo(matches);
    assertThat(Sameness.matches(codec, stored, expected, false)).isEqualTo(matches);
  }

  @Test
  void aStaleSwapFailsThoughOnlyAccessorsStoreWhatHasChanged() {
    assertMatches(CHEST, json(EMPTY.replace("[]", "['sword']")), json(EMPTY), false);
    assertMatches(CHEST, json(EMPTY.replace("}", ",'sword':1}")), json(EMPTY), false);
    assertMatches(CHEST, json(EMPTY.replace("5", "6")), json(EMPTY), false);
  }

  @Test
  void whatWasJustReadMatchesWhateverItsDecodingHasLeftInIt() throws InterruptedException {
    for (String stored : List.of(" " + EMPTY, "{'rank':0,'items':['sword'],'created':5}", "{}")) {
      Chest read = json(stored).decode(CHEST);
      read.cache = "made";
      Thread.sleep(2);
      assertMatches(CHEST, json(stored), Value.encode(CHEST, read), true);
    }
  }

  static final class Note {
    transient String text;
  }

  @Test
  void soItIsThroughACipherOfTheApplications() {
    Codec<Note> sealed =
        new Codec<>() {
          @Override
          public byte[] encode(Note note) {
            return (UUID.randomUUID() + ":" + note.text).getBytes(UTF_8);
          }

          @Override
          public Note decode(byte[] bytes) {
            Note note = new Note();
            note.text = new String(bytes, UTF_8).split(":", 2)[1];
            return note;
          }
        };
    assertMatches(sealed, json("1:paid"), json("2:paid"), true);
    assertMatches(sealed, json("1:paid"), json("2:owed"), false);
  }

  static final class Account {
    public ReproductionTest.Secret mail;
    final transient ObjectMapper helper = new ObjectMapper();
    private transient long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
    }
  }

  @Test
  void aHelperThatJacksonCannotDescribeNeitherFailsASwapNorHidesAChange() {
    Codec<Account> codec = Codecs.json(Account.class);
    Value stored = json("{'mail':'1:ada','gold':5}");
    assertMatches(codec, stored, json("{'mail':'2:ada','gold':5}"), true);
    assertMatches(codec, stored, json("{'mail':'2:ada','gold':6}"), false);
  }

  static final class Shelf {
    private Map<String, Integer> stock;
    transient List<String> names;

    public Map<String, Integer> getStock() {
      return stock;
    }

    public void setStock(Map<String, Integer> stock) {
      this.stock = stock;
      names = new ArrayList<>(stock.keySet());
    }
  }

  @Test
  void aCacheOfAnOrderThatIsPassedOverIsPassedOverToo() {
    Codec<Shelf> codec = Codecs.json(Shelf.class);
    Value stored = json("{'stock':{'b':1,'a':2}}");
    Value expected = json("{'stock':{'a':2,'b':1}}");
    assertThat(Sameness.matches(codec, stored, expected, false)).isTrue();
    assertThat(Sameness.matches(codec, stored, expected, true)).isFalse();
  }

  private static Effect withoutSetting(Consumer<Chest> change) {
    Command<Chest, Void, Void> command =
        new Command<>(
            "c",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, unused) -> {
              change.accept(cell.get());
              return null;
            });
    return call(command, Value.ABSENT, CHEST, json(EMPTY));
  }

  @Test
  void aChangeOfItThatIsNeverSetFailsTheCommand() {
    assertThat(withoutSetting(chest -> chest.cache = "made").cause()).isNull();
    assertThat(withoutSetting(chest -> chest.items.add("sword")).cause())
        .hasMessageContaining("never set");
  }
}
