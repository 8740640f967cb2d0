package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * What links two parts of a value, or hides in a JDK object, is state, and is not lost silently.
 */
@SuppressWarnings({"JavaUtilDate", "JdkObsolete", "AssignmentExpression"})
class UnseenStateTest {
  /** It cannot change, but with no equals a list tells it from its copy. */
  static class Sword {
    private String name = "Dawn";

    public String getName() {
      return name;
    }
  }

  static final class Seal {
    public final String name = "wax";
  }

  record Bid(String name, long gold) {}

  static class Player {
    public List<Sword> swords;
    public List<Seal> seals;
    public List<Date> dates;
    public List<String> bag = new ArrayList<>(List.of("potion", "sword", "shield"));
    public List<String> hotBar;
    public String[] slots = {"ring"};
    public Map<String, String> worn = new HashMap<>(Map.of("head", "helm"));
    public Map<String, String> shown;
    public Set<String> places;
    public Collection<String> gear;
    public Set<String> ranks = new TreeSet<>(List.of("a", "b"));
    public Set<String> lowRanks = new TreeSet<>();
    public ByteBuffer blob;
    public List<List<Bid>> rounds;
    public List<List<Integer>> histories = new ArrayList<>();
    public Set<String> guests;
    public NavigableMap<String, String> log = new TreeMap<>(Map.of("b", "x", "c", "y"));
    public Map<String, String> early = new TreeMap<>();
    public Set<Bid> bids = new TreeSet<>(Comparator.comparing(Bid::name).reversed());
  }

  private static Value encode(Consumer<Player> fill) {
    Player player = new Player();
    fill.accept(player);
    return Value.encode(Codecs.json(Player.class), player);
  }

  private static void assertRefused(String reason, Consumer<Player> fill) {
    assertThatThrownBy(() -> encode(fill))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void whateverCanBeToldFromItsCopyIsRefusedInTwoPlaces() {
    String reason = "reads back as two objects";
    assertRefused(reason, p -> p.swords = Collections.nCopies(2, new Sword()));
    assertRefused(reason, p -> p.seals = Collections.nCopies(2, new Seal()));
    assertRefused(reason, p -> p.dates = Collections.nCopies(2, new Date(5)));
    assertRefused(reason, p -> p.bag = p.hotBar = Arrays.asList("potion"));
  }

  @Test
  void aViewOfAnotherOfTheValuesCollectionsIsRefused() {
    String reason = "may be a view";
    assertRefused(reason, p -> p.hotBar = p.bag.subList(0, 2));
    assertRefused(reason, p -> p.hotBar = (p.bag = new LinkedList<>(p.bag)).subList(1, 2));
    assertRefused(reason, p -> p.hotBar = Collections.unmodifiableList(p.bag));
    assertRefused(reason, p -> p.hotBar = Collections.synchronizedList(p.bag.subList(0, 1)));
    assertRefused(reason, p -> p.hotBar = Arrays.asList(p.slots));
    assertRefused(reason, p -> p.hotBar = Arrays.asList(p.slots).subList(0, 1));
    assertRefused(reason, p -> p.shown = Collections.unmodifiableMap(p.worn));
    assertRefused(reason, p -> p.places = p.worn.keySet());
    assertRefused(reason, p -> p.gear = p.worn.values());
    assertRefused(reason, p -> p.lowRanks = ((TreeSet<String>) p.ranks).headSet("b"));
    assertRefused(reason, p -> p.places = (p.worn = new HashMap<>()).keySet());
    assertRefused(reason, p -> p.places = (p.worn = new ConcurrentHashMap<>()).keySet());
    assertRefused(
        reason,
        p -> {
          List<Bid> elsewhere = new ArrayList<>(List.of(new Bid("a", 1), new Bid("b", 2)));
          p.rounds = List.of(elsewhere.subList(0, 2), elsewhere.subList(1, 2));
        });
  }

  @Test
  void soIsOneThatIsEmptyOrRunsBackwards() {
    String reason = "may be a view";
    assertRefused(reason, p -> p.gear = p.log.descendingMap().values());
    assertRefused(reason, p -> p.gear = p.log.headMap("z", true).descendingMap().values());
    assertRefused(reason, p -> p.hotBar = p.bag.subList(0, 0));
    assertRefused(reason, p -> p.early = p.log.headMap("a"));
    assertRefused(reason, p -> p.early = Collections.unmodifiableMap(p.log.headMap("a")));
    assertRefused(reason, p -> p.gear = p.log.headMap("a").values());
    assertRefused(reason, p -> p.lowRanks = ((TreeSet<String>) p.ranks).headSet("a"));
    assertRefused(reason, p -> p.gear = (p.worn = new HashMap<>()).values());
    assertRefused(reason, p -> p.places = (p.worn = new LinkedHashMap<>()).keySet());
  }

  @Test
  void viewsThatCannotShowTheSameCollectionAreOrdinaryOnes() {
    Bid a = new Bid("a", 7);
    Bid b = new Bid("b", 9);
    Bid c = new Bid("c", 5);
    List<Consumer<Player>> fills =
        List.of(
            p -> p.rounds = List.of(trimmed(b, a), trimmed(b, c)),
            p -> p.rounds = List.of(trimmed(a, b, c), trimmed(b, a, c)),
            p -> {
              p.worn = new HashMap<>();
              p.shown = new LinkedHashMap<>();
              p.places = new HashMap<String, String>().keySet();
              p.guests = new LinkedHashMap<String, String>().keySet();
            },
            p -> p.places = new HashMap<>(p.worn).keySet(),
            p -> p.early = new TreeMap<>(p.log).headMap("c"),
            p -> p.early = new TreeMap<>(p.log).headMap("a"));
    fills.forEach(fill -> assertThat(encode(fill).bytes()).isNotEmpty());
    assertRefused("may be a view", p -> p.rounds = List.of(trimmed(a, b), trimmed(b, c)));
    assertRefused(
        "may be a view",
        p -> {
          List<Bid> elsewhere = new ArrayList<>(List.of(b, a, c, b, c));
          p.rounds = List.of(elsewhere.subList(0, 4), trimmed(b, b), elsewhere.subList(3, 5));
        });
  }

  private static List<Bid> trimmed(Bid... bids) {
    return new ArrayList<>(List.of(bids)).subList(0, bids.length);
  }

  @Test
  void aViewOfSomethingElseIsAnOrdinaryCollection() {
    List<Consumer<Player>> fills =
        List.of(
            p -> p.bag = p.bag.subList(0, 2),
            p -> p.hotBar = new ArrayList<>(p.bag.subList(0, 2)),
            p -> p.hotBar = Collections.unmodifiableList(new ArrayList<>(p.bag)),
            p -> p.hotBar = Arrays.asList(p.slots.clone()),
            p -> p.places = new HashMap<>(Map.of("feet", "boots")).keySet(),
            p -> p.lowRanks = new TreeSet<>(p.ranks),
            p -> p.dates = new ArrayList<Date>().subList(0, 0),
            p -> p.rounds = List.of(trimmed(), trimmed()),
            p -> p.places = Map.<String, String>of().keySet(),
            p -> p.hotBar = new ArrayList<>(List.of("shield", "potion", "a")).subList(0, 2),
            p -> {
              p.places = ConcurrentHashMap.newKeySet();
              p.guests = ConcurrentHashMap.newKeySet();
            },
            p -> {
              for (int i = 0; i < 20_000; i++) {
                p.histories.add(new ArrayList<>(List.of(1, 2, i)).subList(1, 3));
              }
            });
    fills.forEach(fill -> assertThat(encode(fill).bytes()).isNotEmpty());
  }

  @Test
  void aComparatorIsKnownByWhatItIsMadeOf() {
    assertThat(encode(p -> p.bids.add(new Bid("bo", 10))).bytes()).isNotEmpty();
    assertRefused(
        "reads back with another",
        p -> p.bids = new TreeSet<>(Comparator.comparing(Bid::gold).reversed()));
  }

  @Test
  void aBuffersPositionAndOrderAreState() {
    assertThat(encode(p -> p.blob = ByteBuffer.allocate(8).put((byte) 1).flip()).bytes())
        .isNotEmpty();
    assertRefused(".blob", p -> p.blob = ByteBuffer.allocate(8).putInt(500));
    assertRefused(".blob", p -> p.blob = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN));
  }

  static final class Guild {
    public String name = "red";
    @JsonManagedReference public Set<Recruit> recruits = new HashSet<>();
  }

  static final class Recruit {
    public boolean knownByGuild;
    @JsonBackReference public Guild guild;

    @Override
    public boolean equals(Object other) {
      return other == this;
    }

    @Override
    public int hashCode() {
      return knownByGuild && guild != null ? guild.name.hashCode() : 0;
    }
  }

  private static Value encodeGuild(boolean knownByGuild) {
    Recruit recruit = new Recruit();
    recruit.knownByGuild = knownByGuild;
    recruit.guild = new Guild();
    recruit.guild.recruits.add(recruit);
    return Value.encode(Codecs.json(Guild.class), recruit.guild);
  }

  @Test
  void aSetMustReadBackAbleToFindItsElements() {
    assertThat(encodeGuild(false).bytes()).isNotEmpty();
    assertThatThrownBy(() -> encodeGuild(true))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining(".recruits reads back unable to find");
  }

  @Test
  void aTreeOfJacksonsMustNotHoldOneNodeTwice() {
    Codec<ObjectNode> codec = Codecs.json(ObjectNode.class);
    ObjectNode player = JsonNodeFactory.instance.objectNode();
    ObjectNode sword = player.putObject("hand").put("damage", 1L).put("sharp", true);
    player.putArray("bag").add(sword.deepCopy());
    assertThat(Value.encode(codec, player).bytes()).isNotEmpty();
    assertThatThrownBy(() -> Value.encode(codec, player.deepCopy().put("luck", Double.NaN)))
        .hasMessageContaining("DoubleNode, and reads back as a");
    player.putArray("bag").add(sword);
    assertThatThrownBy(() -> Value.encode(codec, player))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("reads back as two objects");
  }

  static class Line {
    public LinkedHashMap<String, Integer> waiting = new LinkedHashMap<>();
    public Map<String, Integer> scores = new LinkedHashMap<>();
  }

  @Test
  void aMapperThatSortsMustNotReorderAMapThatIsDeclaredInOrder() {
    Codec<Line> codec =
        Codecs.json(
            new ObjectMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS), Line.class);
    Line line = new Line();
    List.of("cy", "ada").forEach(name -> line.scores.put(name, 1));
    assertThat(Value.encode(codec, line).bytes()).isNotEmpty();
    line.waiting.putAll(line.scores);
    assertThatThrownBy(() -> Value.encode(codec, line))
        .hasMessageContaining(".waiting reads back in another order");
  }

  record Season(List<LinkedHashMap<String, Integer>> rankings) {}

  record Box<T>(T content) {}

  @Test
  void aDeclaredOrderCountsWhereverItsMapIs() {
    ObjectMapper sorts = new ObjectMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);
    LinkedHashMap<String, Integer> ranking = new LinkedHashMap<>();
    var whole = new TypeReference<LinkedHashMap<String, Integer>>() {};
    var boxed = new TypeReference<Map<String, Box<LinkedHashMap<String, Integer>>>>() {};
    var undeclared = new TypeReference<List<Map<String, Integer>>>() {};
    List<Runnable> writes =
        List.of(
            () -> Value.encode(Codecs.json(sorts, whole), ranking),
            () -> Value.encode(Codecs.json(sorts, Season.class), new Season(List.of(ranking))),
            () -> Value.encode(Codecs.json(sorts, boxed), Map.of("north", new Box<>(ranking))));
    List.of("bo", "cy").forEach(name -> ranking.put(name, 1));
    writes.forEach(Runnable::run);

    ranking.put("ada", 1);
    for (Runnable write : writes) {
      assertThatThrownBy(write::run).hasMessageContaining("reads back in another order");
    }
    assertThat(Value.encode(Codecs.json(sorts, undeclared), List.of(ranking)).bytes()).isNotEmpty();
  }
}
