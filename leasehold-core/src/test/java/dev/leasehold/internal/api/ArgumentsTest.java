package dev.leasehold.internal.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.RequestId;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which arguments make a call the retry of another. */
class ArgumentsTest {
  private static final RequestId ID = RequestId.of("order", Instant.EPOCH);

  static final class OldBuild {
    record Item(String kind) {}

    record Order(OldBuild.Item item, Set<String> coupons) {}

    record Payment(
        long gold,
        @JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class) String receipt) {}
  }

  static final class NewBuild {
    record Item(String kind, double wear, boolean cursed) {}

    record Order(String note, NewBuild.Item item, Set<String> coupons, int count, Integer tip) {}

    record Payment(
        long gold,
        @JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class) String receipt,
        String note,
        int count) {}
  }

  record NotedOrder(String note, OldBuild.Item item, Set<String> coupons) {}

  record Stock(Map<String, Integer> counts) {}

  /** Its JSON leaves out a level of 1, which is therefore not the same as one of 0. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class Hero {
    public int level = 1;
  }

  /** As a cipher does, it writes the same text differently each time. */
  private static final Codec<String> SEALED =
      new Codec<>() {
        @Override
        public byte[] encode(String text) {
          return (UUID.randomUUID() + ":" + text).getBytes(UTF_8);
        }

        @Override
        public String decode(byte[] bytes) {
          return new String(bytes, UTF_8).split(":", 2)[1];
        }
      };

  static final class Seal extends JsonSerializer<String> {
    @Override
    public void serialize(String text, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeBinary(SEALED.encode(text));
    }
  }

  static final class Open extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser in, DeserializationContext unused) throws IOException {
      return SEALED.decode(in.getBinaryValue());
    }
  }

  private static final NewBuild.Item SWORD = new NewBuild.Item("sword", 0, false);

  @Test
  void fieldsThatABuildHasAddedAndLeftUnsetMakeNoOtherRequest() {
    for (String before : List.of("", "a", "abc", "cba", "bca")) {
      for (String after : List.of("", "a", "abc", "cba", "bca")) {
        boolean same = before.length() == after.length();
        Arguments noted = of(noted(after));
        assertThat(isRetry(oldOrder(before), noted)).as("%s and %s", before, after).isEqualTo(same);
        assertThat(verdict(oldOrder(before), newOrder(after)))
            .isEqualTo(same ? Verdict.RETRY : Verdict.OTHER);
      }
    }
  }

  @Test
  void anyFieldThatIsSetMakesAnotherRequest() {
    Hero novice = new Hero();
    novice.level = 0;
    requireAllDiffer(
        newOrder(""),
        of(new NewBuild.Order("", SWORD, Set.of(), 0, null)),
        of(new NewBuild.Order(null, SWORD, null, 0, null)),
        of(new NewBuild.Order(null, SWORD, Set.of(), 1, null)),
        of(new NewBuild.Order(null, SWORD, Set.of(), 0, 0)),
        of(new NewBuild.Order(null, new NewBuild.Item("sword", 0, true), Set.of(), 0, null)),
        of(new NewBuild.Order(null, new NewBuild.Item("sword", 0.5, false), Set.of(), 0, null)),
        of(new NewBuild.Order(null, new NewBuild.Item("bow", 0, false), Set.of(), 0, null)));
    requireAllDiffer(
        of(new Stock(Map.of())),
        of(new Stock(Map.of("sword", 0))),
        of(new Stock(Collections.singletonMap("sword", null))));
    requireAllDiffer(of(new Hero()), of(novice));
  }

  static final class Deposit {
    record Request(long gold) {}
  }

  static final class Withdrawal {
    record Request(long gold) {}
  }

  @SuppressWarnings("serial")
  static final class Cart extends ArrayList<String> {
    final String city;

    Cart(String city) {
      this.city = city;
    }
  }

  /** It hands out a new ticket for each encoding, so its bytes say nothing, as a cipher's do. */
  private static final class Cloakroom implements Codec<Object> {
    private final List<Object> kept = new ArrayList<>();

    @Override
    public byte[] encode(Object value) {
      kept.add(value);
      return new byte[] {(byte) (kept.size() - 1)};
    }

    @Override
    public Object decode(byte[] bytes) {
      return kept.get(bytes[0]);
    }
  }

  @Test
  void throughACipherNeitherANamesakeNorACollectionsOwnFieldIsOverlooked() {
    Cloakroom codec = new Cloakroom();
    requireAllDiffer(of(codec, new Deposit.Request(30)), of(codec, new Withdrawal.Request(30)));
    requireIfKept(Verdict.OTHER, of(codec, new Deposit.Request(30)), of(codec, new Cart("Rome")));
    requireAllDifferIfKept(
        of(codec, new Withdrawal.Request(30)),
        of(codec, new Cart("Paris")),
        of(codec, new Cart("Rome")));
  }

  @Test
  void argumentsThatAreEncodedDifferentlyEachTimeAreComparedByTheirContents() {
    assertThat(isRetry(of(SEALED, "paid"), of(SEALED, "paid"))).isTrue();
    Arguments payment = of(new OldBuild.Payment(5, "paid"));
    assertThat(isRetry(payment, of(new OldBuild.Payment(5, "paid")))).isTrue();
    assertThat(isRetry(payment, of(new NewBuild.Payment(5, "paid", null, 0)))).isTrue();
    requireAllDiffer(of(SEALED, "paid"), of(SEALED, "owed"));
    requireAllDiffer(
        payment, of(new OldBuild.Payment(6, "paid")), of(new OldBuild.Payment(5, "owed")));
    requireAllDiffer(
        of(new NewBuild.Payment(5, "paid", null, 0)),
        of(new NewBuild.Payment(5, "paid", "", 0)),
        of(new NewBuild.Payment(5, "paid", null, 1)));
  }

  record Priced(Currency currency, BitSet flags) {}

  @Test
  void throughACipherAnyJdkObjectThatShowsItsStateIsKnownByIt() {
    Cloakroom codec = new Cloakroom();
    List<Supplier<Object>> arguments =
        List.of(
            () -> new Priced(Currency.getInstance("EUR"), new BitSet()),
            () -> new Priced(Currency.getInstance("USD"), new BitSet()),
            () -> new Priced(Currency.getInstance("USD"), BitSet.valueOf(new long[] {1})));
    for (Supplier<Object> argument : arguments) {
      assertThat(isRetry(of(codec, argument.get()), of(codec, argument.get()))).isTrue();
    }
    requireAllDiffer(
        arguments.stream().map(each -> of(codec, each.get())).toArray(Arguments[]::new));
  }

  @Test
  void aTimestampsNanosecondsCount() {
    Cloakroom codec = new Cloakroom();
    Timestamp first = Timestamp.from(Instant.ofEpochSecond(5, 1_000));
    Timestamp second = Timestamp.from(Instant.ofEpochSecond(5, 2_000));
    requireAllDiffer(
        of(codec, first),
        of(codec, second),
        of(codec, Map.of("from", first, "to", first)),
        of(codec, Map.of("from", first, "to", second)));
    assertThat(isRetry(of(codec, first), of(codec, first.clone()))).isTrue();
  }

  /** Its state is in a transient field, as a multimap's is. */
  static final class Tally implements Serializable {
    private static final long serialVersionUID = 1;
    private final transient int count;

    Tally(int count) {
      this.count = count;
    }

    private void writeObject(ObjectOutputStream out) throws IOException {
      out.writeInt(count);
    }
  }

  @Test
  void besideASetNoStateIsOverlooked() {
    Cloakroom codec = new Cloakroom();
    requireAllDifferIfKept(
        Stream.of(new Cart("Paris"), new Cart("Rome"), new Tally(1), new Tally(2))
            .map(part -> of(codec, List.of(part, Set.of("a", "b"))))
            .toArray(Arguments[]::new));
  }

  /**
   * Each class loader is a build, and the compiler numbers the bodies in the order of its source.
   */
  @Test
  void anEnumsConstantIsKnownWhereverItsBodyStands(@TempDir Path folder) throws Exception {
    Cloakroom codec = new Cloakroom();
    List<Arguments> fingerprints = new ArrayList<>();
    for (String constants : List.of("BUY {}, SELL {}", "SELL {}, BUY {}", "BUY, SELL")) {
      Path build = Files.createDirectory(folder.resolve("build" + fingerprints.size()));
      Path source =
          Files.writeString(build.resolve("Op.java"), "public enum Op {" + constants + "}");
      ToolProvider.findFirst("javac")
          .orElseThrow()
          .run(System.out, System.err, "-proc:none", source.toString());
      try (URLClassLoader loader = new URLClassLoader(new URL[] {build.toUri().toURL()})) {
        Class<?> op = loader.loadClass("Op");
        fingerprints.add(of(codec, op.getField("BUY").get(null)));
        requireAllDiffer(fingerprints.get(0), of(codec, op.getField("SELL").get(null)));
      }
    }
    // This codec hands back another build's constant, so its decodings say nothing.
    assertThat(fingerprints).allMatch(each -> bySums(each, fingerprints.get(0)) == Verdict.RETRY);
    assertThat(fingerprints.stream().map(each -> KeptCall.of(each, each.form()).state()).distinct())
        .hasSize(1);
  }

  static class Purchase {
    public boolean receipt = true;
  }

  static final class NotedPurchase extends Purchase {
    public String note;
  }

  @Test
  void anUnsetFieldThatMustStayDoesNotKeepAnAddedOne() {
    Purchase before = new Purchase();
    Purchase after = new NotedPurchase();
    before.receipt = false;
    after.receipt = false;
    assertThat(isRetry(of(before), of(after))).isTrue();
    requireAllDiffer(of(before), of(new NotedPurchase()));
  }

  record Coins(@JsonAlias("gold") long coins, Set<Gold> parts) {}

  record Gold(@JsonAlias("coins") long gold, Set<Coins> parts) {}

  @Test
  void aFieldThatIsRenamedWithAnAliasMakesNoOtherRequest() {
    Arguments before =
        of(new Coins(5, Set.of(new Gold(1, null), new Gold(2, null), new Gold(3, null))));
    Set<Coins> parts = Set.of(new Coins(1, null), new Coins(2, null), new Coins(3, null));
    assertThat(isRetry(before, of(new Gold(5, parts)))).isTrue();
    requireAllDiffer(of(new Gold(5, parts)), of(new Gold(6, parts)));
    requireIfKept(Verdict.OTHER, before, of(new Gold(6, parts)));
  }

  record CountFirst(int count, String item, List<ItemFirst> extras) {}

  record ItemFirst(List<CountFirst> extras, String item, int count) {
    @JsonProperty
    String getLabel() {
      return count + " " + item;
    }
  }

  @Test
  void neitherTheOrderOfFieldsNorAStoredGetterMakesAnotherRequest() {
    Arguments before = of(new CountFirst(2, "axe", List.of(new ItemFirst(null, "bow", 1))));
    List<CountFirst> extras = List.of(new CountFirst(1, "bow", null));
    List<ItemFirst> same = List.of(new ItemFirst(null, "bow", 1));
    assertThat(isRetry(before, of(new Later.CountFirst(same, "axe", 2)))).isTrue();
    // The first holds a label where this one has no such field.
    requireUncompared(before, of(new ItemFirst(extras, "axe", 2)));
    requireIfKept(Verdict.OTHER, before, of(new ItemFirst(extras, "axe", 1)));
    requireAllDiffer(
        of(new ItemFirst(extras, "axe", 2)),
        of(new ItemFirst(extras, "axe", 1)),
        of(new ItemFirst(List.of(new CountFirst(2, "axe", null)), "bow", 1)));
  }

  static final class Pass {
    private Set<String> days = new LinkedHashSet<>();

    public List<String> getDays() {
      return new ArrayList<>(days);
    }

    public void setDays(List<String> given) {
      days = new LinkedHashSet<>(given);
    }
  }

  private static Arguments pass(String... days) {
    Pass pass = new Pass();
    pass.setDays(List.of(days));
    return of(pass);
  }

  @Test
  void aSetHasNoOrderThoughItsGetterShowsAList() {
    assertThat(isRetry(pass("a", "b", "c"), pass("c", "a", "b"))).isTrue();
    requireAllDiffer(pass("a", "b", "c"), pass("a", "b"), pass("a", "b", "d"));
  }

  static final class Belt {
    private Map<Integer, String> slots = new HashMap<>();
    private Set<String> runes = new HashSet<>();

    public List<String> getSlots() {
      return IntStream.range(0, slots.size()).mapToObj(slots::get).toList();
    }

    public void setSlots(List<String> given) {
      slots = new HashMap<>();
      for (String item : given) {
        slots.put(slots.size(), item);
      }
    }

    public String getRunes() {
      return String.join(",", runes);
    }

    public void setRunes(String given) {
      runes = new HashSet<>(List.of(given.split(",", -1)));
    }
  }

  private static Arguments belt(String runes, String... slots) {
    Belt belt = new Belt();
    belt.setRunes(runes);
    belt.setSlots(List.of(slots));
    return of(belt);
  }

  /** "Aa" and "BB" have one hash code, so a hash set shows them as they came. */
  @Test
  void anOrderCountsOnlyIfTheStateHoldsIt() {
    assertThat(isRetry(belt("Aa,BB", "axe", "bow"), belt("BB,Aa", "axe", "bow"))).isTrue();
    requireAllDiffer(
        belt("Aa,BB", "axe", "bow"), belt("Aa,BB", "bow", "axe"), belt("Aa,C", "axe", "bow"));
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type",
      visible = true)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Buy.class, name = "buy"),
    @JsonSubTypes.Type(value = Sell.class, name = "sell")
  })
  interface Deal {}

  static final class Buy implements Deal {
    public String type = "buy";
    public String note;
  }

  static final class Sell implements Deal {
    public String type = "sell";
  }

  record Typed(String type) {}

  @Test
  void aFieldThatTellsSubtypesApartCountsThoughItIsUnset() {
    Codec<Deal> deals = Codecs.json(Deal.class);
    requireAllDiffer(of(deals, new Buy()), of(deals, new Sell()));
    requireIfKept(Verdict.RETRY, of(deals, new Buy()), of(new Typed("buy")));
  }

  static class Gem {
    public String id;
  }

  static final class CutGem extends Gem {
    public int facets = 8;
  }

  static class Pouch<G extends Gem> {
    private Map<String, G> gems = new HashMap<>();

    public List<G> getGems() {
      return new ArrayList<>(gems.values());
    }

    public void setGems(List<G> given) {
      gems = new HashMap<>();
      for (G gem : given) {
        gems.put(gem.id, gem);
      }
    }
  }

  static final class OldPouch extends Pouch<Gem> {}

  static final class NewPouch extends Pouch<CutGem> {}

  private static <G extends Gem> Arguments filled(
      Pouch<G> pouch, Supplier<G> maker, String... ids) {
    List<G> gems = Stream.generate(maker).limit(ids.length).toList();
    IntStream.range(0, ids.length).forEach(i -> gems.get(i).id = ids[i]);
    pouch.setGems(gems);
    return of(pouch);
  }

  @Test
  void theElementsOfAMapThatIsShownAsAListMayGainAField() {
    Arguments before = filled(new OldPouch(), Gem::new, "Aa", "BB");
    requireIfKept(Verdict.RETRY, before, filled(new NewPouch(), CutGem::new, "BB", "Aa"));
    requireIfKept(Verdict.OTHER, before, filled(new NewPouch(), CutGem::new, "BB", "C"));
    requireAllDiffer(
        filled(new NewPouch(), CutGem::new, "BB", "Aa"),
        filled(new NewPouch(), CutGem::new, "BB", "C"));
  }

  static final class Bid {
    public String type = "bid";
  }

  static final class Offer {
    public String type = "offer";
  }

  record Lot(
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              include = JsonTypeInfo.As.EXISTING_PROPERTY,
              property = "type")
          @JsonSubTypes({
            @JsonSubTypes.Type(value = Bid.class, name = "bid"),
            @JsonSubTypes.Type(value = Offer.class, name = "offer")
          })
          Object side) {}

  @Test
  void subtypesNeedNoParentToBeToldApart() {
    requireAllDiffer(of(new Lot(new Bid())), of(new Lot(new Offer())));
  }

  interface Message {}

  record Counted(String type, @JsonProperty(required = true) int count) implements Message {}

  @Test
  void anAddedFieldMayBeRequired() {
    assertThat(isRetry(of(new Typed("buy")), of(new Counted("buy", 0)))).isTrue();
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Flat(int x, int y) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Solid(int x, int y, int z) {}

  @Test
  void aClassThatIsStoredAsAnArrayMayGainALastField() {
    assertThat(isRetry(of(new Flat(1, 0)), of(new Later.Flat(1, 0, 0)))).isTrue();
    requireIfKept(Verdict.RETRY, of(new Flat(1, 0)), of(new Solid(1, 0, 0)));
    requireAllDiffer(of(new Solid(1, 0, 0)), of(new Solid(0, 1, 0)), of(new Solid(1, 0, 1)));
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  static final class Marked {
    public int x;
    public int y;
    public Gem z = new Gem();
  }

  @Test
  void thatLastFieldMayDefaultToAnObject() {
    Marked marked = new Marked();
    marked.x = 1;
    requireIfKept(Verdict.RETRY, of(new Flat(1, 0)), of(marked));
  }

  static final class TaggedGem extends Gem {
    public Set<String> tags = new HashSet<>(List.of("wave", "bow", "dance", "cheer", "sit"));
  }

  @Test
  void anAddedFieldMayDefaultToAHashSet() {
    requireIfKept(Verdict.RETRY, of(new Gem()), of(new TaggedGem()));
  }

  record Odds(double value) {}

  /** The same classes in another build. */
  static final class Later {
    record CountFirst(List<ItemFirst> extras, String item, int count) {
      @JsonProperty
      String getLabel() {
        return count + " " + item;
      }
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Flat(int x, int y, int z) {}

    record Odds(@JsonSerialize(using = AsNumber.class) double value) {}
  }

  static final class AsNumber extends JsonSerializer<Double> {
    @Override
    public void serialize(Double number, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeNumber(String.format(Locale.ROOT, "%.1E", number));
    }
  }

  /** JDK 17 prints this number as 1.9999999999999998E23, and later ones as 2.0E23. */
  @Test
  void aFractionIsTheSameOnEveryJdk() {
    assertThat(
            isRetry(
                of(new Odds(Double.parseDouble("2e23"))),
                of(new Later.Odds(Double.parseDouble("2e23")))))
        .isTrue();
    requireAllDiffer(
        of(new Odds(Double.parseDouble("2e23"))),
        of(new Odds(Math.nextUp(Double.parseDouble("2e23")))));
  }

  /** The numbers are what release 0.6.0 stored for the first order of each row. */
  @Test
  void storedFingerprintsMatchTheirRetries() {
    Map<Long, List<Object>> retries =
        Map.of(
            3366156178L, List.of(older(""), noted("")),
            7169816490640971879L, List.of(older("abc"), older("bac"), noted("bac")),
            318882305L, List.of(newer("")),
            7013275002435718010L, List.of(newer("abc"), newer("bac"), newer("cba")));
    retries.forEach(
        (stored, same) -> {
          assertThat(same).allMatch(retry -> verdict(stored, of(retry)) == Verdict.RETRY);
          assertThat(verdict(stored, newOrder("ab"))).isEqualTo(Verdict.UNCOMPARED);
        });
  }

  enum OldMoney {
    @JsonAlias("GOLD")
    COIN,
    GEM
  }

  enum NewMoney {
    @JsonAlias("COIN")
    GOLD,
    GEM
  }

  record OldPrice(OldMoney money, long amount) {}

  record NewPrice(NewMoney money, long amount) {}

  record Cost(NewMoney money, @JsonAlias("amount") long units, String memo) {}

  record Charge(NewMoney money, @JsonAlias("a") long amount, String note) {}

  record CheckedPrice(NewMoney money, long amount, String shop) {
    CheckedPrice {
      shop = shop == null ? "main" : shop;
    }
  }

  @Test
  void noChangeToItsClassMakesARetryAnotherRequest() {
    List<Arguments> builds =
        List.of(
            of(new OldPrice(OldMoney.COIN, 5)),
            of(new NewPrice(NewMoney.GOLD, 5)),
            of(new Cost(NewMoney.GOLD, 5, null)),
            of(new Charge(NewMoney.GOLD, 5, "only this build has a note")),
            of(new CheckedPrice(NewMoney.GOLD, 5, null)));
    for (Arguments first : builds) {
      assertThat(builds).noneMatch(retry -> verdict(first, retry) == Verdict.OTHER);
      assertThat(builds).noneMatch(retry -> bySums(first, retry) == Verdict.OTHER);
    }
    List.of(1, 2, 4).forEach(at -> requireIfKept(Verdict.RETRY, builds.get(0), builds.get(at)));
    assertThat(isRetry(builds.get(1), builds.get(4))).isTrue();
    // A field that is set could as well be what another request differs in.
    requireUncompared(builds.get(1), builds.get(3));
    assertThat(isRetry(builds.get(1), of(new Charge(NewMoney.GOLD, 5, null)))).isTrue();
  }

  @Test
  void theFieldsThatTwoBuildsShareAreCompared() {
    Arguments first = of(new NewPrice(NewMoney.GOLD, 5));
    requireAllDiffer(first, of(new Charge(NewMoney.GOLD, 6, null)));
    requireAllDiffer(first, of(new Charge(NewMoney.GEM, 5, "note")));
    requireAllDiffer(first, of(new CheckedPrice(NewMoney.GOLD, 6, null)));
  }

  static final class Plain {
    record Sale(int count, String buyer) {}

    static final class Ticket {
      public String buyer;

      public void setBuyer(String given) {
        buyer = given;
      }
    }
  }

  static final class Included {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Sale(int count, String buyer, String note) {}
  }

  static final class Apart {
    record Sale(String note, int count, String buyer, int tip) {}
  }

  static final class Lowered {
    record Sale(int count, String buyer) {
      Sale {
        buyer = buyer == null ? null : buyer.toLowerCase(Locale.ROOT);
      }
    }

    static final class Ticket {
      public String buyer;

      public void setBuyer(String given) {
        buyer = given == null ? null : given.toLowerCase(Locale.ROOT);
      }
    }
  }

  @Test
  void inAnotherFormOnlyEqualArgumentsPassForTheRetry() {
    Arguments first = of(new Plain.Sale(1, "Ada"));
    assertThat(isRetry(first, of(new Included.Sale(1, "Ada", null)))).isTrue();
    assertThat(isRetry(first, of(new Apart.Sale(null, 1, "Ada", 0)))).isTrue();
    assertThat(isRetry(of(new Apart.Sale(null, 1, "Ada", 0)), first)).isTrue();
    requireIfKept(Verdict.OTHER, first, of(new Included.Sale(5, "Ada", null)));
    requireIfKept(Verdict.OTHER, first, of(new Apart.Sale(null, 5, "Ada", 0)));
    requireIfKept(Verdict.OTHER, of(new Apart.Sale(null, 5, "Ada", 0)), first);
  }

  @Test
  void aChangedConstructorOrSetterProvesNoReuse() {
    requireUncompared(of(new Plain.Sale(1, "Ada")), of(new Lowered.Sale(1, "Ada")));
    requireUncompared(of(new Lowered.Sale(1, "Ada")), of(new Plain.Sale(1, "Ada")));
    assertThat(isRetry(of(new Plain.Sale(1, "ada")), of(new Lowered.Sale(1, "ada")))).isTrue();
    requireAllDiffer(of(new Lowered.Sale(1, "Ada")), of(new Lowered.Sale(5, "Ada")));

    Plain.Ticket before = new Plain.Ticket();
    Lowered.Ticket after = new Lowered.Ticket();
    before.setBuyer("Ada");
    after.setBuyer("Ada");
    requireUncompared(of(before), of(after));
  }

  static final class Extras {
    @JsonIgnore private final Map<String, Object> more = new LinkedHashMap<>();
    @JsonIgnore private long gold;
    private transient long gems;
    @JsonIgnore final UUID trace = UUID.randomUUID();

    @JsonAnyGetter
    public Map<String, Object> getMore() {
      return more;
    }

    @JsonAnySetter
    public void set(String name, Object value) {
      more.put(name, value);
    }

    public String getPrice() {
      return gold + "/" + gems;
    }

    public void setPrice(String text) {
      gold = Long.parseLong(text.split("/", -1)[0]);
      gems = Long.parseLong(text.split("/", -1)[1]);
    }
  }

  private static Arguments extras(String price, int count) {
    Extras extras = new Extras();
    extras.setPrice(price);
    extras.set("count", count);
    return of(extras);
  }

  @Test
  void aFieldThatAGetterStoresCountsHoweverItIsMarked() {
    requireAllDiffer(extras("1/1", 1), extras("5/1", 1), extras("1/5", 1), extras("1/1", 5));
    assertThat(proofOf(extras("1/1", 1))).isEqualTo(proofOf(extras("01/1", 1)));
  }

  @Test
  void aFieldThatTheFirstCallMayHaveLeftOutCountsIfItIsSet() {
    record Sale(int count, String buyer, String note) {}
    Arguments first = of(new Included.Sale(1, "Ada", null));
    assertThat(isRetry(first, of(new Sale(1, "Ada", null)))).isTrue();
    requireUncompared(first, of(new Sale(1, "Ada", "for Bob")));
  }

  @Test
  void anotherCallOrKeyIsAnotherRequestInAnyForm() {
    Arguments buy = of(new OldPrice(OldMoney.COIN, 5));
    Arguments renamed = of(new NewPrice(NewMoney.GOLD, 5));
    requireAllDiffer(
        new Arguments("=update", buy.keys(), buy.codec(), List.of(), List.of()),
        buy,
        new Arguments("refund", buy.keys(), renamed.codec(), renamed.values(), List.of()),
        new Arguments(
            "buy", List.of(new Key("gold", "bob")), renamed.codec(), renamed.values(), List.of()));
  }

  @Test
  void aCodecsOwnCodeIsPartOfTheForm(@TempDir Path folder) throws Exception {
    List<Arguments> tries = new ArrayList<>();
    for (int version : List.of(1, 1, 2)) {
      Path build = Files.createTempDirectory(folder, "build");
      Path source =
          Files.writeString(
              build.resolve("Own.java"),
              """
              public class Own implements dev.leasehold.Codec<String> {
                public byte[] encode(String text) { return Header.before(text).getBytes(); }
                public String decode(byte[] bytes) { return new String(bytes).substring(1); }
              }
              class Header { static String before(String text) { return %d + text; } }
              """
                  .formatted(version));
      String library =
          Path.of(Codec.class.getProtectionDomain().getCodeSource().getLocation().toURI())
              .toString();
      ToolProvider.findFirst("javac")
          .orElseThrow()
          .run(System.out, System.err, "-proc:none", "-cp", library, source.toString());
      try (URLClassLoader loader = new URLClassLoader(new URL[] {build.toUri().toURL()})) {
        @SuppressWarnings("unchecked") // Its source says so.
        Codec<String> own = (Codec<String>) loader.loadClass("Own").getConstructor().newInstance();
        tries.add(of(own, "paid"));
        assertThat(isRetry(tries.get(0), of(own, "paid"))).isTrue();
        if (version == 1) {
          requireAllDiffer(tries.get(0), of(own, "owed"));
        }
      }
    }
  }

  /** Its key is a setting of the running program. */
  private static final class Masking implements Codec<String> {
    String key = "a";

    @Override
    public byte[] encode(String text) {
      return (key + text).getBytes(UTF_8);
    }

    @Override
    public String decode(byte[] bytes) {
      return new String(bytes, UTF_8).substring(1);
    }
  }

  @Test
  void aSettingThatChangesTheBytesMakesNoOtherRequest() {
    Masking before = new Masking();
    Masking after = new Masking();
    after.key = "b";
    assertThat(isRetry(of(before, "paid"), of(after, "paid"))).isTrue();
    requireAllDiffer(of(before, "paid"), of(after, "owed"));
  }

  @Test
  void aReceiptThatHasLostItsProofLetsNothingPassForARetry() {
    long stored = of(new OldPrice(OldMoney.COIN, 5)).stamp(ID).fingerprint();
    assertThat(verdict(stored, of(new OldPrice(OldMoney.COIN, 6)))).isEqualTo(Verdict.OTHER);
    assertThat(verdict(stored, of(new NewPrice(NewMoney.GOLD, 6)))).isEqualTo(Verdict.UNCOMPARED);
  }

  /** Judges by the fingerprint alone, as an earlier release has stored it. */
  private static Verdict verdict(long stored, Arguments later) {
    return verdict(new Receipt(ID, stored, Receipt.Outcome.APPLIED, null), later);
  }

  static Verdict verdict(Arguments first, Arguments later) {
    return verdict(receiptOf(first), later);
  }

  /** Does as an owner does, and then as the caller that it has answered. */
  static Verdict verdict(Receipt receipt, Arguments later) {
    Stamp stamp = later.stamp(ID);
    return Receipts.replay(stamp, receipt, Value.ABSENT) instanceof Result.Reused
        ? new RetryCheck(later, stamp, new OpenSchemas()).judge(receipt)
        : Verdict.RETRY;
  }

  static Receipt receiptOf(Arguments first) {
    return first.stamp(ID).receipt(Receipt.Outcome.APPLIED, null);
  }

  /** Judges by a receipt as releases 0.9.0 to 0.10.0 stored it. */
  static Verdict bySums(Arguments first, Arguments later) {
    return verdict(receiptOf(first).withCall(null).withProof(proofOf(first)), later);
  }

  private static long proofOf(Arguments arguments) {
    ArgumentSums sums = new ArgumentSums(arguments);
    return arguments.form().equals(ArgumentForm.FIXED)
        ? 0
        : (long) sums.callDigest() << Integer.SIZE | Integer.toUnsignedLong(sums.stateDigest());
  }

  /** Both kinds of receipt must agree. */
  private static boolean isRetry(Arguments first, Arguments later) {
    boolean isRetry = verdict(first, later) == Verdict.RETRY;
    assertThat(bySums(first, later) == Verdict.RETRY).as("by sums").isEqualTo(isRetry);
    return isRetry;
  }

  private static void requireUncompared(Arguments first, Arguments later) {
    requireIfKept(Verdict.UNCOMPARED, first, later);
  }

  /** Only a receipt that keeps its call can tell. */
  private static void requireIfKept(Verdict expected, Arguments first, Arguments later) {
    assertThat(verdict(first, later)).isEqualTo(expected);
    assertThat(bySums(first, later)).as("by sums").isEqualTo(Verdict.UNCOMPARED);
  }

  /** For arguments with no digest, whose sums a cipher changes at every try. */
  private static void requireAllDifferIfKept(Arguments... requests) {
    for (int i = 0; i < requests.length; i++) {
      for (int j = 0; j < i; j++) {
        requireIfKept(Verdict.OTHER, requests[j], requests[i]);
      }
    }
  }

  private static void requireAllDiffer(Arguments... requests) {
    for (int i = 0; i < requests.length; i++) {
      for (int j = 0; j < i; j++) {
        assertThat(verdict(requests[j], requests[i]))
            .as("%d after %d", i, j)
            .isEqualTo(Verdict.OTHER);
        assertThat(bySums(requests[j], requests[i]))
            .as("%d after %d, by sums", i, j)
            .isEqualTo(Verdict.OTHER);
      }
    }
  }

  private static Arguments oldOrder(String coupons) {
    return of(older(coupons));
  }

  private static OldBuild.Order older(String coupons) {
    return new OldBuild.Order(new OldBuild.Item("sword"), letters(coupons));
  }

  private static Arguments newOrder(String coupons) {
    return of(newer(coupons));
  }

  private static NewBuild.Order newer(String coupons) {
    return new NewBuild.Order(null, SWORD, letters(coupons), 0, null);
  }

  private static NotedOrder noted(String coupons) {
    return new NotedOrder(null, new OldBuild.Item("sword"), letters(coupons));
  }

  private static Set<String> letters(String text) {
    return new LinkedHashSet<>(text.chars().mapToObj(Character::toString).toList());
  }

  @SuppressWarnings("unchecked") // It is the value's own class.
  static <V> Arguments of(V value) {
    return of(Codecs.json((Class<V>) value.getClass()), value);
  }

  static <V> Arguments of(Codec<V> codec, V value) {
    List<Key> keys = List.of(new Key("gold", "ada"));
    return new Arguments("buy", keys, codec, List.of(Value.encode(codec, value)), List.of());
  }
}
