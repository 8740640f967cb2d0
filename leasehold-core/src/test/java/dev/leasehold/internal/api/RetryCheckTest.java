package dev.leasehold.internal.api;

import static dev.leasehold.internal.api.ArgumentsTest.bySums;
import static dev.leasehold.internal.api.ArgumentsTest.receiptOf;
import static dev.leasehold.internal.api.ArgumentsTest.verdict;
import static dev.leasehold.internal.call.EarlierReceipt.Verdict.OTHER;
import static dev.leasehold.internal.call.EarlierReceipt.Verdict.RETRY;
import static dev.leasehold.internal.call.EarlierReceipt.Verdict.UNCOMPARED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Stored;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Date;
import java.util.EventObject;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * No request passes for another, and no retry is called one, whether or not its argument is kept.
 */
class RetryCheckTest {
  private static final String LARGE = "x".repeat(KeptCall.MOST_KEPT_BYTES);
  private static final List<String> PADS = List.of("", LARGE);

  private static final String STORED =
      "8af4d77aa9003208055927a2218bed6610000000000100000000000000010100"
          + "0101137b22706164223a22222c2267656d73223a357d00";

  static int longestNote = 5;

  record Order(String pad, long gems) {}

  record ShopOrder(String pad, long gems, String shop) {}

  @Test
  void aFieldThatOnlyOneBuildHasProvesNothingOnceItIsSet() {
    for (String pad : PADS) {
      Arguments old = json(new Order(pad, 5));
      requireBothWays(RETRY, json(new Before.Order(pad, 5)), json(new After.Order(pad, 5, null)));
      requireBothWays(UNCOMPARED, old, json(new ShopOrder(pad, 5, "web")));
      assertThat(bySums(old, json(new ShopOrder(pad, 5, "web")))).isEqualTo(UNCOMPARED);
      assertThat(bySums(old, json(new ShopOrder(pad, 5, null)))).isEqualTo(RETRY);
      assertThat(bySums(old, json(new ShopOrder(pad, 500, "web")))).isEqualTo(OTHER);
      assertThat(verdict(old, json(new ShopOrder(pad, 500, "web")))).isEqualTo(OTHER);
    }
    requireBothWays(OTHER, json(new Order("", 5)), json(new ShopOrder("", 500, "web")));
  }

  static final class Before {
    enum Coin {
      GOLD
    }

    record Deposit(Before.Coin coin, long amount) {}

    record Order(String pad, long gems) {}

    record Basket(Set<Before.Order> orders) {}

    static final class Ticket {
      public int seats = 1;
      public int row;
    }
  }

  static final class After {
    enum Coin {
      GOLD,
      GEMS
    }

    record Deposit(After.Coin coin, long amount) {}

    record Order(String pad, long gems, String shop) {}

    record Basket(Set<After.Order> orders) {}

    static final class Ticket {
      public int seats = 2;
      public int row;
    }
  }

  @Test
  void anAddedConstantHidesNoOtherRequest() {
    Arguments first = json(new Before.Deposit(Before.Coin.GOLD, 5));
    requireBothWays(RETRY, first, json(new After.Deposit(After.Coin.GOLD, 5)));
    requireBothWays(OTHER, first, json(new After.Deposit(After.Coin.GOLD, 500)));
  }

  @Test
  void theElementsOfASetMayGainAFieldThatIsSet() {
    requireBothWays(
        UNCOMPARED,
        json(new Before.Basket(Set.of(new Before.Order("", 1), new Before.Order("", 2)))),
        json(new After.Basket(Set.of(new After.Order("", 1, "a"), new After.Order("", 2, "b")))));
  }

  @Test
  void aChangedDefaultProvesNothingButTheOtherFieldsDo() {
    After.Ticket elsewhere = new After.Ticket();
    elsewhere.row = 7;
    requireBothWays(UNCOMPARED, json(new Before.Ticket()), json(new After.Ticket()));
    requireBothWays(OTHER, json(new Before.Ticket()), json(elsewhere));
  }

  @Test
  void anArgumentOfAnotherFormatProvesNothing() {
    Arguments number = ArgumentsTest.of(Codecs.int64(), 5L);
    requireBothWays(UNCOMPARED, number, json(new Order("", 5)));
    requireBothWays(UNCOMPARED, number, ArgumentsTest.of(Codecs.string(), "5"));
    requireBothWays(UNCOMPARED, ArgumentsTest.of(Codecs.none(), null), json(new Order("", 5)));
    requireBothWays(OTHER, number, ArgumentsTest.of(Codecs.int64(), 6L));
    assertThat(bySums(number, json(new Order("", 5)))).isEqualTo(UNCOMPARED);
    assertThat(bySums(number, ArgumentsTest.of(Codecs.int64(), 6L))).isEqualTo(OTHER);
  }

  @Test
  void keysWithOneHashCodeAreDifferentKeys() {
    Arguments paid = ArgumentsTest.of(new Text<>(text -> text, text -> text), "5c");
    Function<String, Arguments> to =
        payee ->
            new Arguments(
                "pay", List.of(new Key("gold", payee)), paid.codec(), paid.values(), List.of());
    requireBothWays(OTHER, to.apply("player-Aa"), to.apply("player-BB"));
  }

  /** The two numbers differ by the checksum's polynomial. */
  @Test
  void argumentsWithOneChecksumAreDifferentArguments() {
    Arguments one = ArgumentsTest.of(Codecs.int64(), 0L);
    Arguments other = ArgumentsTest.of(Codecs.int64(), Long.reverseBytes(0x105EC76F1L));
    assertThat(receiptOf(one).fingerprint()).isEqualTo(receiptOf(other).fingerprint());
    requireBothWays(OTHER, one, other);
  }

  static final class Voucher {
    final transient String code;

    Voucher(String code) {
      this.code = code;
    }
  }

  @Test
  void aTransientFieldThatACodecStoresLetsNoOtherRequestPass() {
    Codec<Voucher> codec = new Text<>(voucher -> voucher.code, Voucher::new);
    for (String pad : PADS) {
      Arguments first = ArgumentsTest.of(codec, new Voucher("SPRING" + pad));
      Arguments other = ArgumentsTest.of(codec, new Voucher("AUTUMN" + pad));
      requireBothWays(RETRY, first, ArgumentsTest.of(codec, new Voucher("SPRING" + pad)));
      requireBothWays(UNCOMPARED, first, other);
      assertThat(bySums(first, other)).isEqualTo(UNCOMPARED);
    }
  }

  static final class Letter {
    final String text;
    final transient String nonce;

    Letter(String sealed) {
      nonce = sealed.substring(0, sealed.indexOf(':'));
      text = sealed.substring(sealed.indexOf(':') + 1);
    }
  }

  @Test
  void aCiphersNonceInATransientFieldMakesNoOtherRequest() {
    Codec<Letter> codec = new Text<>(letter -> UUID.randomUUID() + ":" + letter.text, Letter::new);
    Arguments first = ArgumentsTest.of(codec, new Letter(":paid"));
    requireBothWays(RETRY, first, ArgumentsTest.of(codec, new Letter(":paid")));
    requireBothWays(OTHER, first, ArgumentsTest.of(codec, new Letter(":owed")));
  }

  static final class Secret {
    @JsonIgnore private String code;

    @Stored(Stored.As.GETTER)
    public String getSealed() {
      return UUID.randomUUID() + code;
    }

    public void setSealed(String text) {
      code = text.substring(36);
    }
  }

  @Test
  void anIgnoredFieldThatACipherStoresLetsNoOtherRequestPass() {
    for (String pad : PADS) {
      requireBothWays(RETRY, secret("SPRING" + pad), secret("SPRING" + pad));
      requireBothWays(UNCOMPARED, secret("SPRING" + pad), secret("AUTUMN" + pad));
    }
  }

  private static Arguments secret(String code) {
    Secret secret = new Secret();
    secret.code = code;
    return json(secret);
  }

  @SuppressWarnings("serial")
  static final class Search extends EventObject {
    final String names;

    Search(String names) {
      super("shop");
      this.names = names;
    }
  }

  @Test
  void aSealedArgumentThatCannotBeDigestedIsComparedItself() {
    Codec<Search> codec =
        new Text<>(
            search -> UUID.randomUUID() + search.names, text -> new Search(text.substring(36)));
    Function<String, Arguments> search = names -> ArgumentsTest.of(codec, new Search(names));
    requireBothWays(RETRY, search.apply("rusty"), search.apply("rusty"));
    requireBothWays(OTHER, search.apply("rusty"), search.apply("shiny"));
    requireBothWays(UNCOMPARED, search.apply(LARGE), search.apply(LARGE));
    assertThat(bySums(search.apply("rusty"), search.apply("rusty"))).isEqualTo(UNCOMPARED);
  }

  record Gift(String pad, String note, int count) {
    Gift {
      note = note == null ? null : note.substring(0, Math.min(note.length(), longestNote));
    }
  }

  static final class Tip {
    private int gold;

    public int getGold() {
      return gold;
    }

    public void setGold(int given) {
      if (given <= longestNote) {
        gold = given;
      }
    }
  }

  @Test
  void aFieldThatItsClassFillsByASettingProvesNothing() {
    for (String pad : PADS) {
      longestNote = 5;
      Arguments gift = json(new Gift(pad, "Happy birthday", 1));
      Arguments tip = tip(7);
      longestNote = 9;
      requireBothWays(UNCOMPARED, gift, json(new Gift(pad, "Happy birthday", 1)));
      requireBothWays(UNCOMPARED, tip, tip(7));
    }
    requireBothWays(OTHER, json(new Gift("", "Hi", 1)), json(new Gift("", "Hi", 5)));
  }

  private static Arguments tip(int gold) {
    Tip tip = new Tip();
    tip.setGold(gold);
    return json(tip);
  }

  record Gold(long coins, List<String> tags) {
    static final Gold ZERO = new Gold(0, List.of());

    Gold {
      if (coins < 0) {
        throw new IllegalArgumentException("coins: " + coins);
      }
      tags = List.copyOf(Objects.requireNonNull(tags));
    }

    static Gold of(long coins) {
      return coins == 0 ? ZERO : new Gold(coins, List.of());
    }
  }

  @Test
  void neitherAFactoryWithAConstantNorACheckHidesAnotherRequest() {
    requireBothWays(OTHER, json(Gold.of(5)), json(Gold.of(500)));
    requireBothWays(OTHER, json(Gold.of(5)), json(new Gold(5, List.of("gift"))));
  }

  record Pass(String pad, List<Date> visits) {}

  @Test
  @SuppressWarnings("JavaUtilDate") // Applications' arguments may hold one.
  void aDateAtTheEpochIsNoNull() {
    for (String pad : PADS) {
      requireBothWays(
          OTHER,
          json(new Pass(pad, Arrays.asList(new Date(0)))),
          json(new Pass(pad, Arrays.asList((Date) null))));
    }
  }

  record Prize(String pad, Object amount) {}

  @Test
  void aLargeArgumentsDigestKnowsTheTypesOfItsNumbers() {
    List<Object> amounts = List.of(1.5f, 1.5, new int[] {5}, new long[] {5});
    Codec<Prize> codec =
        new Text<>(
            prize -> amounts.indexOf(prize.amount()) + prize.pad(),
            text -> new Prize(text.substring(1), amounts.get(text.charAt(0) - '0')));
    List<Arguments> prizes =
        amounts.stream().map(each -> ArgumentsTest.of(codec, new Prize(LARGE, each))).toList();
    requireBothWays(OTHER, prizes.get(0), prizes.get(1));
    requireBothWays(OTHER, prizes.get(2), prizes.get(3));
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void largeArgumentsThatDifferInASortedSetsComparator() {
    List<Object> sets =
        List.of(new TreeSet<>(Set.of(1, 2)), new TreeSet<>(Set.of(1, 2)).descendingSet());
    Codec<Prize> codec =
        new Text<>(
            prize -> (((SortedSet<?>) prize.amount()).comparator() == null ? 0 : 1) + prize.pad(),
            text -> new Prize(text.substring(1), sets.get(text.charAt(0) - '0')));
    assertThat(
            verdict(
                ArgumentsTest.of(codec, new Prize(LARGE, sets.get(0))),
                ArgumentsTest.of(codec, new Prize(LARGE, sets.get(1)))))
        .as("This now holds, so take it off the known issues: neither passes for the other")
        .isEqualTo(RETRY);
  }

  @Test
  void anEqualDigestDoesNotOutrankArgumentsThatDiffer() {
    Codec<Order> codec =
        new Text<>(
            order -> Long.toString(order.gems() + longestNote),
            text -> new Order("", Long.parseLong(text) - longestNote));
    longestNote = 5;
    Receipt first = receiptOf(ArgumentsTest.of(codec, new Order("", 1)));
    longestNote = 9;
    assertThat(verdict(first, ArgumentsTest.of(codec, new Order("", 1)))).isEqualTo(UNCOMPARED);
  }

  record Wish(String note) {
    static Wish cut(String note) {
      return new Wish(note.substring(0, Math.min(note.length(), longestNote)));
    }
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aRetryThroughAFactoryWhoseSettingHasChanged() {
    longestNote = 5;
    Arguments first = json(Wish.cut("Happy birthday"));
    longestNote = 9;
    assertThat(verdict(first, json(Wish.cut("Happy birthday"))))
        .as("This now holds, so take it off the known issues: it is not called another request")
        .isEqualTo(OTHER);
  }

  record Picks(Set<String> items) {}

  record ListedPicks(List<String> items) {}

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aRetryWhoseSetHasBecomeAList() {
    Arguments first = json(new Picks(new LinkedHashSet<>(List.of("axe", "bow"))));
    assertThat(verdict(first, json(new ListedPicks(List.of("bow", "axe")))))
        .as("This now holds, so take it off the known issues: it is not called another request")
        .isEqualTo(OTHER);
  }

  record Bid(long gold, Instant placed) {
    static Bid now(long gold) {
      return new Bid(gold, Instant.now());
    }
  }

  @Test
  void aFactoryThatReadsTheClockHidesNoOtherRequest() {
    Bid first = Bid.now(500);
    requireBothWays(OTHER, json(first), json(new Bid(1, first.placed())));
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aReceiptOfAnEarlierReleaseAndAnotherTimeToLive() {
    Arguments lasting = ArgumentsTest.of(Codecs.int64(), 5L);
    Arguments brief =
        new Arguments(
            lasting.call(), lasting.keys(), lasting.codec(), lasting.values(), List.of(1000L));
    requireBothWays(UNCOMPARED, lasting, brief);
    assertThat(bySums(lasting, brief))
        .as("This now holds, so take it off the known issues: it does not pass for a retry")
        .isEqualTo(RETRY);
  }

  static final class OldShop {
    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    enum Item {
      SHIELD,
      SWORD
    }

    record Pick(String pad, OldShop.Item item) {}

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    static final class Lot {
      public String pad;
      public int count = 1;
    }
  }

  static final class NewShop {
    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    enum Item {
      DAGGER,
      SHIELD,
      SWORD
    }

    record Pick(String pad, NewShop.Item item) {}

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    static final class Lot {
      public String pad;
      public int count = 10;
    }
  }

  @Test
  void equalBytesWithAnotherMeaningAreNoRetry() {
    for (String pad : PADS) {
      requireBothWays(
          UNCOMPARED,
          json(new OldShop.Pick(pad, OldShop.Item.SWORD)),
          json(new NewShop.Pick(pad, NewShop.Item.SHIELD)));
      OldShop.Lot one = new OldShop.Lot();
      NewShop.Lot ten = new NewShop.Lot();
      one.pad = pad;
      ten.pad = pad;
      requireBothWays(UNCOMPARED, json(one), json(ten));
    }
  }

  record Renamed(String pad, @JsonProperty("gems") long stones) {}

  @Test
  void equalBytesOfARenamedClassStillAre() {
    requireBothWays(RETRY, json(new Order("", 5)), json(new Renamed("", 5)));
  }

  static final class Line {
    public String name;
    @JsonIgnore int count;
  }

  @JsonPropertyOrder({"lines", "counts"})
  static final class Bill {
    public List<Line> lines = new ArrayList<>();

    public List<Integer> getCounts() {
      return lines.stream().map(line -> line.count).toList();
    }

    public void setCounts(List<Integer> counts) {
      for (int i = 0; i < counts.size(); i++) {
        lines.get(i).count = counts.get(i);
      }
    }
  }

  private static Arguments bill(String name, int count) {
    Bill bill = new Bill();
    bill.lines.add(new Line());
    bill.lines.get(0).name = name;
    bill.lines.get(0).count = count;
    return json(bill);
  }

  @Test
  void anIgnoredFieldThatItsHolderStoresLetsNoOtherRequestPass() {
    for (String pad : PADS) {
      requireBothWays(RETRY, bill(pad, 1), bill(pad, 1));
      requireBothWays(UNCOMPARED, bill(pad, 1), bill(pad, 50));
    }
  }

  static final class Party {
    final Set<String> names;
    final transient String leader;

    Party(String text) {
      List<String> words = List.of(text.split(","));
      leader = words.get(0);
      names = new LinkedHashSet<>(words.subList(1, words.size()));
    }
  }

  @Test
  void aLargeSetMayComeInAnotherOrderBesideATransientField() {
    Codec<Party> codec =
        new Text<>(party -> party.leader + "," + String.join(",", party.names), Party::new);
    Function<String, Arguments> party = text -> ArgumentsTest.of(codec, new Party(text));
    requireBothWays(RETRY, party.apply("ada,bo," + LARGE), party.apply("ada," + LARGE + ",bo"));
    requireBothWays(UNCOMPARED, party.apply("ada,bo," + LARGE), party.apply("cy,bo," + LARGE));
  }

  @SuppressWarnings("serial")
  static final class Bag extends ArrayList<String> {
    final transient String gold;

    Bag(String text) {
      gold = text.substring(0, 3);
      add(text.substring(3));
    }
  }

  @Test
  void aFieldThatALargeListAddsLetsNoOtherRequestPass() {
    Codec<Bag> codec = new Text<>(bag -> bag.gold + bag.get(0), Bag::new);
    Function<String, Arguments> bag = gold -> ArgumentsTest.of(codec, new Bag(gold + LARGE));
    requireBothWays(RETRY, bag.apply("100"), bag.apply("100"));
    requireBothWays(UNCOMPARED, bag.apply("100"), bag.apply("500"));
  }

  static final class Walker {
    static final BitSet TERRAIN = BitSet.valueOf(LongStream.range(0, 1 << 18).toArray());

    final transient BitSet terrain;

    Walker(BitSet terrain) {
      this.terrain = terrain;
    }
  }

  private static long digestOfWalkers(BitSet first, BitSet second) {
    List<Walker> walkers = List.of(new Walker(first), new Walker(second));
    Codec<List<Walker>> codec =
        new Text<>(any -> LARGE, text -> List.of(new Walker(first), new Walker(second)));
    return stateOf(ArgumentsTest.of(codec, walkers)).digestOfAllFields();
  }

  @Test
  void aSharedObjectOfTheJdkHasTheDigestOfItsCopies() {
    BitSet copy = (BitSet) Walker.TERRAIN.clone();
    long shared = digestOfWalkers(Walker.TERRAIN, Walker.TERRAIN);
    assertThat(digestOfWalkers(Walker.TERRAIN, copy)).isEqualTo(shared);
    copy.flip(0);
    assertThat(digestOfWalkers(Walker.TERRAIN, copy)).isNotEqualTo(shared);
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void anObjectOfTheJdkIsDigestedHoweverLargeItIs() {
    assertThat(digestOfWalkers(Walker.TERRAIN, Walker.TERRAIN))
        .as("This now holds, so take it off the known issues: the digest has a bound")
        .isNotEqualTo(ArgumentState.UNKNOWN);
  }

  static final class Tech {
    /** Each doubles the number of paths. */
    static final List<Tech> TREE =
        Stream.iterate(new Tech(0, null), below -> new Tech(below.id + 1, below))
            .limit(90)
            .toList();

    final int id;
    final Tech left;
    final Tech right;

    Tech(int id, Tech below) {
      this.id = id;
      left = below;
      right = below;
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anArgumentWhosePartsShareTheirsIsCompared() {
    Codec<Tech> codec =
        new Text<>(tech -> tech.id + LARGE, id -> Tech.TREE.get(Integer.parseInt(id, 0, 2, 10)));
    Arguments first = ArgumentsTest.of(codec, Tech.TREE.get(89));
    requireBothWays(RETRY, first, ArgumentsTest.of(codec, Tech.TREE.get(89)));
    requireBothWays(OTHER, first, ArgumentsTest.of(codec, Tech.TREE.get(88)));
  }

  static final class Purse {
    static final List<String> CATALOGUE = Collections.nCopies(1000, LARGE);

    final String pad = LARGE;
    final transient List<String> catalogue = CATALOGUE;
    final transient String gold;

    Purse(String text) {
      gold = text.substring(0, 3);
    }
  }

  @Test
  void transientFieldsThatLeadTooFarProveNothing() {
    Codec<Purse> codec = new Text<>(purse -> purse.gold + purse.pad, Purse::new);
    Function<String, Arguments> purse = gold -> ArgumentsTest.of(codec, new Purse(gold));
    assertThat(stateOf(purse.apply("100")).digestOfAllFields()).isEqualTo(ArgumentState.UNKNOWN);
    requireBothWays(RETRY, purse.apply("100"), purse.apply("100"));
    requireBothWays(UNCOMPARED, purse.apply("100"), purse.apply("500"));
  }

  /** Its code and its fields are the same for every class, as with Java's serialization. */
  private static final class Generic implements Codec<Object> {
    private final transient boolean isNewBuild;

    Generic(boolean isNewBuild) {
      this.isNewBuild = isNewBuild;
    }

    @Override
    public byte[] encode(Object value) {
      String text =
          value instanceof ShopOrder order
              ? order.pad() + "," + order.gems() + (order.shop() == null ? "" : "," + order.shop())
              : ((Order) value).pad() + "," + ((Order) value).gems();
      return text.getBytes(UTF_8);
    }

    @Override
    public Object decode(byte[] bytes) {
      List<String> words = List.of(new String(bytes, UTF_8).split(","));
      long gems = Long.parseLong(words.get(1));
      return isNewBuild
          ? new ShopOrder(words.get(0), gems, words.size() > 2 ? words.get(2) : null)
          : new Order(words.get(0), gems);
    }
  }

  @Test
  void aClassMayGainAFieldBehindACodecThatTakesAnyClass() {
    for (String pad : PADS) {
      Arguments old = ArgumentsTest.of(new Generic(false), new Order(pad, 5));
      Arguments grown = ArgumentsTest.of(new Generic(true), new ShopOrder(pad, 5, "web"));
      assertThat(verdict(old, grown)).isEqualTo(UNCOMPARED);
      assertThat(verdict(grown, old)).isEqualTo(UNCOMPARED);
      requireBothWays(OTHER, old, ArgumentsTest.of(new Generic(false), new Order(pad, 6)));
    }
  }

  @Test
  void aReceiptIsBoundedAndALargeArgumentIsStillCompared() {
    assertThat(receiptOf(ArgumentsTest.of(Codecs.string(), LARGE)).call()).hasSize(18);
    assertThat(receiptOf(json(new Order(LARGE, 5))).call()).hasSize(34);
    for (int length = 900; length < 1100; length++) {
      assertThat(receiptOf(json(new Order("x".repeat(length), 5))).call())
          .hasSizeLessThanOrEqualTo(KeptCall.MOST_KEPT_BYTES + 40);
    }
    requireBothWays(OTHER, json(new Order(LARGE, 5)), json(new Order(LARGE, 6)));
  }

  /** The layout is that of release 0.11.0, and never changes. */
  @Test
  void aStoredCallIsCompared() {
    Receipt stored = receiptOf(json(new Order("", 5))).withCall(HexFormat.of().parseHex(STORED));
    assertThat(verdict(stored, json(new ShopOrder("", 5, null)))).isEqualTo(RETRY);
    assertThat(verdict(stored, json(new ShopOrder("", 6, null)))).isEqualTo(OTHER);
  }

  private record Text<V>(Function<V, String> writing, Function<String, V> reading)
      implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      return writing.apply(value).getBytes(UTF_8);
    }

    @Override
    public V decode(byte[] bytes) {
      return reading.apply(new String(bytes, UTF_8));
    }
  }

  private static Arguments json(Object value) {
    return ArgumentsTest.of(value);
  }

  private static void requireBothWays(Verdict expected, Arguments one, Arguments other) {
    assertThat(verdict(one, other)).as("forwards").isEqualTo(expected);
    assertThat(verdict(other, one)).as("backwards").isEqualTo(expected);
  }

  private static ArgumentState stateOf(Arguments arguments) {
    return ArgumentState.of(arguments, arguments.form());
  }
}
