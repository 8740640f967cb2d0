package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZonedDateTime;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Constructors and setters run as a value is read, and cannot change what was stored. */
class StoredStateTest {
  private static <V> String rewritten(Class<V> type, String stored) {
    return stored(Writes.update(Codecs.json(type), json(stored), value -> value)).get(0);
  }

  static class Stamped {
    public long at;
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
      at = Instant.now().getEpochSecond() + 1800;
    }
  }

  static final class Unwrapping {
    @JsonUnwrapped(prefix = "in_")
    public Stamped inner;
  }

  static final class Further {
    @JsonAnyGetter @JsonAnySetter final Map<String, Stamped> all = new LinkedHashMap<>();
  }

  record InLeaf(AtomicReference<Stamped> held) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  static final class Row extends Stamped {}

  @JsonTypeName("typed")
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  static final class Typed extends Stamped {}

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static final class Cyclic extends Stamped {
    public Cyclic next;
  }

  @JsonDeserialize(builder = Builder.class)
  static final class Built {
    public final long at;

    Built(long at) {
      this.at = at;
    }
  }

  static final class Builder {
    private long at;

    public Builder withAt(long at) {
      this.at = at;
      return this;
    }

    public Built build() {
      return new Built(Math.max(at, Instant.now().getEpochSecond()));
    }
  }

  static final class Converting {
    private long seconds;
    private long gold;

    @JsonProperty(index = 0)
    public Instant getAt() {
      return Instant.ofEpochSecond(seconds);
    }

    public void setAt(Instant at) {
      seconds = at.getEpochSecond();
    }

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
      setAt(Instant.now());
    }
  }

  static final class Meddling {
    private List<Stamped> all;
    transient int indexed;

    public List<Stamped> getAll() {
      return all;
    }

    public void setAll(List<Stamped> given) {
      given.forEach(each -> each.setGold(each.gold + 1));
      Collections.reverse(given);
      indexed = 1;
      given.remove(0);
      all = given;
    }
  }

  static final class Parent {
    public long at;
    @JsonManagedReference public Child child;
  }

  static final class Child {
    public int age;
    private Parent parent;

    @JsonBackReference
    void setParent(Parent given) {
      parent = given;
      parent.at++;
    }
  }

  static final class Rewarding {
    public List<Long> logins;
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = gold;
      logins.add(System.currentTimeMillis());
    }
  }

  static Stream<Arguments> stamping() {
    return Stream.of(
        Arguments.of(Parent.class, "{'at':7,'child':{'age':1}}"),
        Arguments.of(Rewarding.class, "{'logins':[7],'gold':5}"),
        Arguments.of(Stamped.class, "{'at':7,'gold':5}"),
        Arguments.of(Unwrapping.class, "{'in_at':7,'in_gold':5}"),
        Arguments.of(Further.class, "{'ada':{'at':7,'gold':5}}"),
        Arguments.of(InLeaf.class, "{'held':{'at':7,'gold':5}}"),
        Arguments.of(Row.class, "[7,5]"),
        Arguments.of(Typed.class, "['typed',{'at':7,'gold':5}]"),
        Arguments.of(Cyclic.class, "{'@id':1,'at':7,'gold':5,'next':1}"),
        Arguments.of(Built.class, "{'at':7}"),
        Arguments.of(Converting.class, "{'at':'1970-01-01T00:00:07Z','gold':5}"),
        Arguments.of(Meddling.class, "{'all':[{'at':7,'gold':5},{'at':8,'gold':6}]}"));
  }

  @ParameterizedTest
  @MethodSource("stamping")
  void whatASetterChangesIsPutBackInEveryShape(Class<?> type, String stored) {
    assertThat(rewritten(type, stored)).isEqualTo(stored);
  }

  @Test
  void aSetterStillBuildsWhatIsNotStoredAtEachReading() {
    Value value = json("{'all':[{'at':7,'gold':5}]}");
    for (int i = 0; i < 2; i++) {
      Meddling read = value.decode(Codecs.json(Meddling.class));
      assertThat(read.indexed).isEqualTo(1);
      assertThat(read.all.get(0).at).isEqualTo(7);
    }
  }

  static final class Item {
    public String name;
    public int slot;
  }

  static final class Numbering {
    private List<Item> bag;

    public List<Item> getBag() {
      return bag;
    }

    public void setBag(List<Item> bag) {
      this.bag = bag;
      bag.forEach(item -> item.slot = bag.indexOf(item) + 1);
    }
  }

  @Test
  void codeMayFillAFieldForWhichNothingIsStored() {
    assertThat(rewritten(Numbering.class, "{'bag':[{'name':'a','slot':9},{'name':'b'}]}"))
        .isEqualTo("{'bag':[{'name':'a','slot':9},{'name':'b','slot':2}]}");
  }

  @Retired("silver")
  static final class Exchanging {
    public long gold;

    @JsonProperty
    void setSilver(long silver) {
      gold += silver / 10;
    }
  }

  @Test
  void whatASetterMakesOfAFormerFieldIsNotTakenBackInSilence() {
    assertThat(rewritten(Exchanging.class, "{'silver':50}")).isEqualTo("{'gold':5}");
    assertThatThrownBy(() -> rewritten(Exchanging.class, "{'gold':1,'silver':50}"))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("Exchanging.gold");
  }

  record Buffs(List<Long> ends) {
    Buffs {
      ends = ends.stream().filter(end -> end > System.currentTimeMillis()).toList();
    }
  }

  @Reinterpreted("ends")
  record ExpiringBuffs(List<Long> ends) {
    ExpiringBuffs {
      ends = new Buffs(ends).ends;
    }
  }

  @Test
  void aRecordThatDropsByTheClockFailsLoudlyAndKeepsItsBytes() {
    Value stored = json("{'ends':[5]}");
    assertThatThrownBy(() -> stored.decode(Codecs.json(Buffs.class)))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("Buffs.ends", "@Reinterpreted");
    Effect put = Writes.put(Codecs.json(Buffs.class), stored, json("{'ends':[]}"));
    assertThat(put.cause()).isInstanceOf(CodecException.class);
    assertThat(put.values()).containsExactly(stored);
    assertThat(rewritten(ExpiringBuffs.class, "{'ends':[5]}")).isEqualTo("{'ends':[]}");
  }

  record Sealed(String code, ReproductionTest.Lenient kind) {
    private static final int KEY = 2;

    @JsonValue
    Map<String, Object> seal() {
      return new TreeMap<>(
          Map.of("key", KEY, "kind", kind.name(), "data", KEY + code + "/" + UUID.randomUUID()));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Sealed open(Map<String, Object> stored) {
      String data = (String) stored.get("data");
      if (!data.startsWith(stored.get("key").toString())) {
        throw new IllegalArgumentException("another key");
      }
      return new Sealed(
          data.substring(1, data.indexOf('/')),
          ReproductionTest.Lenient.of((String) stored.get("kind")));
    }
  }

  record Coupons(Set<Sealed> all) {}

  @Test
  void aCipherReadsAfterItsKeyWasRotatedAndHidesNoOtherChange() {
    String stored = "{'all':[{'data':'1abc/iv','key':1,'kind':'UNKNOWN'}]}";
    assertThat(rewritten(Coupons.class, stored)).contains("'2abc/", "'key':2");
    assertThatThrownBy(() -> rewritten(Coupons.class, stored.replace("UNKNOWN", "DRAGON")))
        .hasMessageContaining("would change what is stored");
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static final class Numbered {
    public ReproductionTest.Secret receipt;
    public ReproductionTest.Lenient kind;
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Pair(ReproductionTest.Secret receipt, ReproductionTest.Lenient kind) {}

  record Hoard(Set<Numbered> numbered, Set<Pair> pairs) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'numbered':[{'@id':1,'receipt':'0:a','kind':'UNKNOWN'}]}",
        "{'pairs':[['0:a','UNKNOWN']]}"
      })
  void aCipherInASetHidesNoNewConstant(String stored) {
    assertThat(rewritten(Hoard.class, stored)).contains("UNKNOWN");
    assertThatThrownBy(() -> rewritten(Hoard.class, stored.replace("UNKNOWN", "DRAGON")))
        .hasMessageContaining(".kind");
  }

  record Foreign(Instant at, UUID id, long gold, Map<UUID, Integer> byId) {}

  record Times(
      Duration time,
      Period days,
      OffsetDateTime at,
      LocalDateTime local,
      LocalTime opens,
      Date old,
      ZonedDateTime zoned) {}

  @Test
  void whatPeopleAndOtherLanguagesWriteReadsAndCanBeWritten() {
    String id = "0A0B0C0D-0000-4000-8000-00000000ABCD";
    assertThat(
            rewritten(
                Foreign.class,
                "{'at':'2027-01-05T12:00:00.500000+00:00','id':'%1$s','gold':5.0,'byId':{'%1$s':1e1}}"
                    .formatted(id)))
        .isEqualTo(
            "{'at':'2027-01-05T12:00:00.500Z','id':'%1$s','gold':5,'byId':{'%1$s':10}}"
                .formatted(UUID.fromString(id)));
    assertThat(
            rewritten(
                Times.class,
                "{'time':'PT60M','days':'P1W','at':'2027-01-05T12:00+00:00','local':'2027-01-05T12:00','opens':'09:00','old':'2027-01-05T12:00:00Z','zoned':'2027-01-05T12:00:00.000+00:00'}"))
        .contains("'PT1H'", "'P7D'", "'at':'2027-01-05T12:00:00Z'", "'09:00:00'");
  }

  static final class Clamping {
    public int max = 10;
    private int hp;
    transient double ratio;

    public int getHp() {
      return hp;
    }

    public void setHp(int to) {
      hp = Math.min(to, 5);
      ratio = (double) hp / max;
    }
  }

  static final class Healing {
    private Clamping pet;

    public Clamping getPet() {
      return pet;
    }

    public void setPet(Clamping given) {
      pet = given;
      pet.setHp(5);
    }
  }

  @Test
  void aFieldIsNotPutBackIfSomethingUnstoredWouldStayAsItWas() {
    assertThatThrownBy(() -> rewritten(Clamping.class, "{'max':10,'hp':7}"))
        .hasMessageContaining("Clamping.hp");
    assertThatThrownBy(() -> rewritten(Healing.class, "{'pet':{'max':10,'hp':2}}"))
        .hasMessageContaining("Healing.pet");
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class Quest {
    public long due;
    public boolean failed;
  }

  static final class Judging {
    private Quest quest;

    public Quest getQuest() {
      return quest;
    }

    public void setQuest(Quest given) {
      quest = given;
      quest.failed |= quest.due < System.currentTimeMillis();
    }
  }

  @Test
  void aFieldThatItsHolderMayStampIsNotLeftOut() {
    String stored = "{'quest':{'due':7,'failed':false}}";
    assertThat(rewritten(Judging.class, stored)).isEqualTo(stored);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Invoice {
    public int count = 1;
    public Instant paidAt;
    private boolean paid;

    public boolean isPaid() {
      return paid;
    }

    public void setPaid(boolean now) {
      paid = now;
      paidAt = now ? Instant.now() : null;
    }
  }

  @Test
  void aRequestLeavesOutWhatEarlierReleasesDid() {
    Codec<Invoice> codec = Codecs.json(Invoice.class);
    assertThat(Writes.text(Value.encode(codec, new Invoice()).canonical(codec)))
        .isEqualTo("{'count':1,'paid':false}");
  }

  record Copying(Set<String> set, Map<String, Long> map, List<String> list) {
    Copying {
      set = Set.copyOf(set);
      map = Map.copyOf(map);
      list = List.copyOf(list);
    }
  }

  @Test
  void aConstructorsCopyMayLoseTheOrderToo() {
    assertThat(((JsonCodec<?>) Codecs.json(Copying.class)).outline().members())
        .extracting(field -> field.value().kind())
        .containsExactly("set", "unordered-map", "list");
  }

  static final class Viewed {
    private Set<String> tags = new LinkedHashSet<>();

    public Collection<String> getTags() {
      return Collections.unmodifiableCollection(tags);
    }
  }

  @Test
  void aSetBehindAViewKeepsItsOrderInARequestAsInEarlierReleases() {
    for (String stored : List.of("{'tags':['a','b']}", "{'tags':['b','a']}")) {
      assertThat(Writes.text(json(stored).canonical(Codecs.json(Viewed.class)))).isEqualTo(stored);
    }
  }

  record Owned(String name, String owner) {}

  record Adopting(Owned pet) {
    Adopting {
      pet = pet.owner == null ? new Owned(pet.name, "me") : pet;
    }
  }

  @Test
  void aFieldThatItsHolderRebuildsHasNoConstantDefault() {
    Outline pet = ((JsonCodec<?>) Codecs.json(Adopting.class)).outline().members().get(0).value();
    assertThat(pet.members().get(1).missing().constant()).isNull();
  }

  static final class Decks {
    public Set<String> linked;
    public Set<String> sorted = new TreeSet<>();
    public Map<String, Long> inOrder;
    public HashMap<String, Long> hashed;
    public Map<LocalDate, Quest> byDay;
  }

  @Test
  void anOutlineShowsWhichContainersKeepAnOrderAndWhatConvertedOnesHold() {
    List<Outline> fields =
        ((JsonCodec<?>) Codecs.json(Decks.class))
            .outline().members().stream().map(Outline.Member::value).toList();
    assertThat(fields)
        .extracting(Outline::kind)
        .containsExactly("list", "set", "map", "unordered-map", "map");
    assertThat(fields.get(4).members().get(0).value().type()).isEqualTo(Quest.class);
  }

  record Maybe(Optional<String> crest) {}

  @Test
  @SuppressWarnings("NullOptional")
  void aNullOptionalIsRefusedSinceItWouldReadAsAnEmptyOne() {
    assertThatThrownBy(() -> Value.encode(Codecs.json(Maybe.class), new Maybe(null)))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining(".crest");
  }

  record Sparse(long gold, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long fame) {}

  @Test
  void aFieldThatIsLeftOutIsNotTakenForOneThatAnotherBuildIsKnownToHaveAdded() {
    JsonCodec<Sparse> codec = (JsonCodec<Sparse>) Codecs.json(Sparse.class);
    byte[] stored = json("{'gold':10,'gems':500}").bytes();
    for (Guest gems : List.of(new Guest("0"), Guest.NEVER_UNSET)) {
      Schema.Reading<Sparse> read =
          codec.withGuests(object -> Map.of("gems", gems)).read(stored, false);
      assertThat(read.value()).isEqualTo(new Sparse(10, 0));
      assertThat(read.unknown()).isNotNull();
    }
    assertThatThrownBy(() -> codec.read(stored, false)).hasMessageContaining("@JsonAlias");
  }
}
