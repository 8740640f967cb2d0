package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.call;
import static dev.leasehold.internal.value.Writes.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Stored;
import java.time.Instant;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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

  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  @JsonIgnoreProperties({"empty", "first", "last"})
  static final class Sack extends ArrayList<String> {
    private static final long serialVersionUID = 1;
    private transient long gold;
    final transient UUID loadedAs = UUID.randomUUID();

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
    }
  }

  @Test
  void soItDoesInASubclassOfAList() {
    Codec<Sack> codec = Codecs.json(Sack.class);
    assertMatches(codec, json("{'gold':500}"), json("{'gold':100}"), false);
    assertMatches(codec, json("{'gold': 100}"), json("{'gold':100}"), true);
  }

  static final class Deposit {
    public int number;
    final transient long loadedNanos = System.nanoTime();
    transient Depot depot;
  }

  @SuppressWarnings("NonApiType") // Each decoding must have an order of its own.
  static final class Depot {
    private HashSet<Deposit> all = new HashSet<>();
    final transient Collection<Integer> walked = new Walked();

    public HashSet<Deposit> getAll() {
      return all;
    }

    public void setAll(HashSet<Deposit> given) {
      all = given;
      all.forEach(each -> each.depot = this);
    }
  }

  /** Counts how often a comparison goes through a large collection of its holder. */
  static final class Walked extends AbstractCollection<Integer> {
    static final AtomicInteger TIMES = new AtomicInteger();

    @Override
    public Iterator<Integer> iterator() {
      TIMES.incrementAndGet();
      return Collections.nCopies(size(), 0).iterator();
    }

    @Override
    public int size() {
      return 100;
    }
  }

  @Test
  void aHolderThatEachElementRefersToIsNotWalkedForEach() {
    Codec<Depot> codec = Codecs.json(Depot.class);
    List<String> all = IntStream.range(0, 1000).mapToObj(i -> "{'number':" + i + "}").toList();
    Value stored = json("{'all':" + all + "}");
    assertThat(Sameness.change(codec, stored.decode(codec), stored)).isNull();
    assertThat(Walked.TIMES).hasValueLessThan(all.size());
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

  @Test
  void soItIsWhereTheBytesCannotBeSortedUnlessTheCodecStoresThatOrder() {
    Codec<Shelf> plain = Codecs.json(Shelf.class);
    for (boolean storesNames : List.of(false, true)) {
      Codec<Shelf> own =
          new Codec<>() {
            @Override
            public byte[] encode(Shelf shelf) {
              Shelf stored = new Shelf();
              stored.stock = new LinkedHashMap<>();
              (storesNames ? shelf.names : shelf.stock.keySet())
                  .forEach(name -> stored.stock.put(name, shelf.stock.get(name)));
              return plain.encode(stored);
            }

            @Override
            public Shelf decode(byte[] bytes) {
              return plain.decode(bytes);
            }
          };
      Value stored = json("{'stock':{'b':1,'a':2}}");
      assertThat(Sameness.matches(own, stored, json("{'stock':{'a':2,'b':1}}"), false))
          .isEqualTo(!storesNames);
    }
  }

  static final class Charm {
    public String name;
    public int uses;
    final transient UUID loadedAs = UUID.randomUUID();
  }

  /** Each of its stored parts is beside something that differs at each decoding. */
  static final class Pack {
    Hiker owner;
    final long loadedAt = System.nanoTime();
    List<String> items = new ArrayList<>();
    final Set<Charm> charms = new HashSet<>();
    final Map<String, Long> numbers = new HashMap<>(Map.of("loaded", System.nanoTime()));
    final Set<String> tags = new HashSet<>(Set.of("session " + UUID.randomUUID()));
  }

  static final class Hiker {
    private final transient Pack pack = new Pack();

    Hiker() {
      pack.owner = this;
    }

    public List<String> getItems() {
      return pack.items;
    }

    public void setItems(List<String> items) {
      pack.items = items;
    }
  }

  @Test
  void aStaleSwapFailsThoughItsHelperAlsoNotesTheTimeOfLoading() {
    Codec<Hiker> codec = Codecs.json(Hiker.class);
    assertMatches(codec, json("{'items':['sword']}"), json("{'items':[]}"), false);
    assertMatches(codec, json("{'items':['sword']}"), json(" {'items':['sword']}"), true);
  }

  @Test
  void onlyTheNoiseItselfIsPassedOverWhereTheBytesShowNothing() {
    Codec<Hiker> sealed =
        new Codec<>() {
          @Override
          public byte[] encode(Hiker hiker) {
            Pack pack = hiker.pack;
            List<String> words = new ArrayList<>(List.of("" + UUID.randomUUID()));
            words.add(pack.items.get(0));
            words.add("" + pack.numbers.get("gold"));
            pack.tags.stream().filter(tag -> !tag.startsWith("session")).forEach(words::add);
            pack.charms.forEach(charm -> words.add(charm.name + charm.uses));
            return String.join(":", words).getBytes(UTF_8);
          }

          @Override
          public Hiker decode(byte[] bytes) {
            List<String> words = List.of(new String(bytes, UTF_8).split(":", -1));
            Hiker hiker = new Hiker();
            hiker.pack.items.add(words.get(1));
            hiker.pack.numbers.put("gold", Long.valueOf(words.get(2)));
            hiker.pack.tags.add(words.get(3));
            for (String word : words.subList(4, words.size())) {
              Charm charm = new Charm();
              charm.name = word.substring(0, 1);
              charm.uses = Integer.parseInt(word.substring(1));
              hiker.pack.charms.add(charm);
            }
            return hiker;
          }
        };
    String stored = ":sword:12:vip:a1:b2:c3";
    for (int i = 0; i < 20; i++) {
      assertMatches(sealed, json(stored), json("x" + stored), true);
      for (List<String> change :
          List.of(
              List.of("sword", "stick"),
              List.of("12", "21"),
              List.of("vip", "new"),
              List.of("a1:b2", "a2:b1"),
              List.of(":c3", ""))) {
        assertMatches(
            sealed, json(stored), json(stored.replace(change.get(0), change.get(1))), false);
      }
    }
  }

  static final class Monster {
    public int health;
    final transient boolean facesLeft = ThreadLocalRandom.current().nextBoolean();
  }

  static final class Match {
    public List<Monster> near;
    public HashSet<Monster> far;
    public ReproductionTest.Secret code;
  }

  @Test
  void noiseOnWhichTwoDecodingsAgreeByChanceIsStillNoise() {
    String monsters = Collections.nCopies(40, "{'health':1}").toString();
    String match = "{'near':%s,'far':%1$s,'code':'1:a'}".formatted(monsters);
    assertMatches(Codecs.json(Match.class), json(match), json(match.replace("1:a", "2:a")), true);
  }

  static final class Tally {
    private final transient long[] goldAndLoading = {0, System.nanoTime()};

    @Stored(Stored.As.GETTER)
    public long getGold() {
      return goldAndLoading[0];
    }

    public void setGold(long gold) {
      goldAndLoading[0] = gold;
    }
  }

  @Test
  void theBytesShowStateThatSharesOneArrayWithNoise() {
    Codec<Tally> codec = Codecs.json(Tally.class);
    assertMatches(codec, json("{'gold':12}"), json("{'gold':21}"), false);
    assertMatches(codec, json("{'gold':12}"), json(" {'gold':12}"), true);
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

  static final class Vault {
    public ReproductionTest.Secret code;
    public Tally tally;
    private transient String itemsAndLoading;

    @Stored(Stored.As.GETTER)
    public String getItems() {
      return itemsAndLoading.substring(0, itemsAndLoading.indexOf('@'));
    }

    public void setItems(String items) {
      itemsAndLoading = items + "@" + Instant.now() + " " + UUID.randomUUID();
    }
  }

  @Test
  void itsPiecesShowSuchStateIfTheBytesHaveNoiseToo() {
    Codec<Vault> codec = Codecs.json(Vault.class);
    String vault = "{'code':'1:a','tally':{'gold':12},'items':'sword,bow'}";
    for (int i = 0; i < 20; i++) {
      assertMatches(codec, json(vault), json(vault.replace("1:a", "2:a")), true);
    }
    assertMatches(codec, json(vault), json(vault.replace("12", "21")), false);
    for (String items : List.of("sword", "bow,sword", "sword,bow,axe", "")) {
      assertMatches(codec, json(vault), json(vault.replace("sword,bow", items)), false);
    }
  }

  static final class Skilled {
    public int gold;
    public Map<String, Integer> skills = new HashMap<>();
    public Map<String, Integer> shared = new ConcurrentHashMap<>();
    public Map<String, Integer> gifts = Map.of("a", 1, "b", 2);
    public Set<String> tags = new HashSet<>();
  }

  @Test
  void aValueThatLacksAMapMatchesWhatItReadsAs() {
    Codec<Skilled> codec = Codecs.json(Skilled.class);
    String read = "{'gold':5,'skills':{},'shared':{},'gifts':{'a':1,'b':2},'tags':[]}";
    assertMatches(codec, json("{'gold':5}"), json(read), true);
    assertMatches(
        codec, json("{'gold':5}"), json(read.replace("'a':1,'b':2", "'b':2,'a':1")), true);
    assertMatches(codec, json("{'gold':5}"), json(read.replace("[]", "['vip']")), false);
    assertMatches(codec, json("{'gold':6}"), json(read), false);
  }
}
