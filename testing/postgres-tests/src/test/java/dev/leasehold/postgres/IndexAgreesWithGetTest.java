package dev.leasehold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.EmbeddedCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries and ranks must give what filtering and sorting through {@code get} does. Each seed draws
 * the fields, the mapper, extreme values, and who has stored each: an old build, the new one, a
 * migration, or another system with spellings of its own. Try others with {@code -Dindexes.seeds}.
 */
@Timeout(600)
@Tag("long")
class IndexAgreesWithGetTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final int SEEDS = Integer.getInteger("indexes.seeds", 12);
  private static final List<String> KEYS = IntStream.range(0, 40).mapToObj(i -> "k" + i).toList();

  enum Metal {
    @JsonAlias("AURUM")
    GOLD,
    IRON,
    TIN
  }

  public static class Purse {
    public long coins = 7;
  }

  record Veteran(long level) {}

  public static class Hero {
    public long level;

    @JsonAlias("renown")
    public int fame = 3;

    public double ratio;
    public Float aim;
    public BigDecimal debt = BigDecimal.ONE;
    public boolean banned;
    public String motto = "none";
    public UUID guild;
    public Metal metal = Metal.IRON;
    public Instant seen;
    public OffsetDateTime joined;
    public LocalDate born;
    public LocalDateTime until;
    public LocalTime wakes;
    public Purse purse = new Purse();
  }

  /** An indexed field, the values that it may be given, and their true order. */
  private record Field<T>(
      String name,
      Function<Hero, T> getter,
      BiConsumer<Hero, T> setter,
      Comparator<? super T> order,
      List<T> values) {
    boolean hasPlace(Hero hero) {
      T value = getter.apply(hero);
      return value != null
          && !(value instanceof Number number && Double.isNaN(number.doubleValue()));
    }

    Comparator<Hero> ofHeroes() {
      return Comparator.comparing(getter, order);
    }
  }

  private static final Comparator<Number> BY_VALUE =
      Comparator.comparingDouble(number -> number.doubleValue() + 0.0);

  private static final List<Field<?>> FIELDS =
      List.of(
          new Field<Long>(
              "level",
              h -> h.level,
              (h, v) -> h.level = v,
              Comparator.naturalOrder(),
              List.of(Long.MIN_VALUE, -1L, 0L, 9L, 10L, (1L << 53) + 1, Long.MAX_VALUE)),
          new Field<Integer>(
              "fame", h -> h.fame, (h, v) -> h.fame = v, BY_VALUE, List.of(-5, 0, 3, 20)),
          new Field<Double>(
              "ratio",
              h -> h.ratio,
              (h, v) -> h.ratio = v,
              BY_VALUE,
              List.of(
                  Double.NEGATIVE_INFINITY,
                  -Double.MAX_VALUE,
                  0.0,
                  Double.MIN_VALUE,
                  2.5,
                  Double.MAX_VALUE,
                  Double.POSITIVE_INFINITY,
                  Double.NaN)),
          new Field<Float>(
              "aim",
              h -> h.aim,
              (h, v) -> h.aim = v,
              BY_VALUE,
              List.of(Float.NEGATIVE_INFINITY, 0.1f, 1e30f, Float.POSITIVE_INFINITY, Float.NaN)),
          new Field<BigDecimal>(
              "debt",
              h -> h.debt,
              (h, v) -> h.debt = v,
              Comparator.naturalOrder(),
              parsed(BigDecimal::new, "-0.5", "0", "1", "1.00", "12345678901234567890.1")),
          new Field<Boolean>(
              "banned",
              h -> h.banned,
              (h, v) -> h.banned = v,
              Comparator.naturalOrder(),
              List.of(false, true)),
          new Field<String>(
              "motto",
              h -> h.motto,
              (h, v) -> h.motto = v,
              Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned),
              List.of(
                  "",
                  "10",
                  "9",
                  "NaN",
                  "Z",
                  "none",
                  "2027-01-05T00:30:00+09:00",
                  "2027-01-04T20:00:00Z",
                  "\ud83d\ude00",
                  "\uffff")),
          new Field<UUID>(
              "guild",
              h -> h.guild,
              (h, v) -> h.guild = v,
              Comparator.comparing(UUID::toString),
              List.of(new UUID(0, 10), new UUID(0, 11), new UUID(-1, -1))),
          new Field<Metal>(
              "metal",
              h -> h.metal,
              (h, v) -> h.metal = v,
              Comparator.comparing(Metal::name),
              List.of(Metal.values())),
          new Field<Instant>(
              "seen",
              h -> h.seen,
              (h, v) -> h.seen = v,
              Comparator.naturalOrder(),
              parsed(
                  Instant::parse,
                  Instant.MIN.toString(),
                  "-0044-03-15T12:00:00Z",
                  "-0001-01-01T00:00:00Z",
                  "2027-01-01T10:00:00Z",
                  "2027-01-01T10:00:00.5Z",
                  "+10000-01-01T00:00:00Z",
                  Instant.MAX.toString())),
          new Field<OffsetDateTime>(
              "joined",
              h -> h.joined,
              (h, v) -> h.joined = v,
              OffsetDateTime.timeLineOrder(),
              parsed(
                  OffsetDateTime::parse,
                  OffsetDateTime.MIN.toString(),
                  "2027-01-01T12:00+05:30",
                  "2027-01-01T10:00Z",
                  "2027-01-01T09:00:00.25-01:00",
                  OffsetDateTime.MAX.toString())),
          new Field<LocalDate>(
              "born",
              h -> h.born,
              (h, v) -> h.born = v,
              Comparator.naturalOrder(),
              parsed(
                  LocalDate::parse,
                  LocalDate.MIN.toString(),
                  "-0200-01-01",
                  "-0100-12-31",
                  "0000-01-01",
                  "2027-06-01",
                  "9999-12-31",
                  "+10000-01-01",
                  LocalDate.MAX.toString())),
          new Field<LocalDateTime>(
              "until",
              h -> h.until,
              (h, v) -> h.until = v,
              Comparator.naturalOrder(),
              parsed(
                  LocalDateTime::parse,
                  LocalDateTime.MIN.toString(),
                  "2027-05-01T08:00",
                  "2027-05-01T08:00:00.01",
                  LocalDateTime.MAX.toString())),
          new Field<LocalTime>(
              "wakes",
              h -> h.wakes,
              (h, v) -> h.wakes = v,
              Comparator.naturalOrder(),
              List.of(LocalTime.MIN, LocalTime.NOON, LocalTime.of(12, 0, 0, 500), LocalTime.MAX)),
          new Field<Long>(
              "purse.coins",
              h -> h.purse == null ? null : h.purse.coins,
              (h, v) -> h.purse.coins = v,
              BY_VALUE,
              List.of(0L, 7L, 100L)));

  private static <T> List<T> parsed(Function<String, T> parser, String... texts) {
    return Stream.of(texts).map(parser).toList();
  }

  private static final Codec<byte[]> AS_IT_IS =
      new Codec<>() {
        @Override
        public byte[] encode(byte[] json) {
          return json.clone();
        }

        @Override
        public byte[] decode(byte[] json) {
          return json.clone();
        }

        @Override
        public String kind() {
          return "json";
        }
      };

  private EmbeddedCluster cluster;
  private Random random;
  private String story;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queriesAndRanksGiveWhatGetDoes(boolean onPostgres) throws Exception {
    cluster =
        onPostgres
            ? EmbeddedCluster.start(PostgresStore.at(SERVER.postgres.url()))
            : EmbeddedCluster.start();
    for (int seed = 0; seed < SEEDS; seed++) {
      random = new Random(Long.rotateLeft(seed * 0x9E3779B97F4A7C15L, 17));
      play("hero-" + seed, seed % 3 == 0);
    }
  }

  private void play(String name, boolean declaresVersion) throws Exception {
    ObjectMapper mapper = drawMapper();
    Codec<Hero> plain = mapper == null ? Codecs.json(Hero.class) : Codecs.json(mapper, Hero.class);
    Codec<Hero> codec =
        declaresVersion
            ? Codecs.versioned(plain, Migration.json(1, hero -> {}, hero -> hero.retain("level")))
            : plain;
    try (Leasehold member = member()) {
      Table<Hero> heroes;
      List<List<Field<?>>> indexes;
      Ranking board;
      try (Leasehold old = member()) {
        Table<Veteran> veterans = old.table(name, Codecs.json(Veteran.class));
        veterans.changes().keepFor(Duration.ofHours(1));
        someKeys().forEach(key -> veterans.put(key, new Veteran(random.nextInt(12))));
        heroes = member.table(name, codec);
        indexes = List.of(drawFields(FIELDS.size()), drawFields(FIELDS.size()), drawFields(5));
        indexes.forEach(fields -> heroes.index(namesOf(fields)).create());
        board = heroes.ranking(namesOf(indexes.get(2)));
        someKeys().forEach(key -> heroes.put(key, new Hero()));
        someKeys().forEach(key -> veterans.put(key, new Veteran(random.nextInt(12))));
        story = name + " during the deploy";
        check(heroes, indexes, board);
      }
      if (declaresVersion) {
        cluster.migrate(name, 1);
      }
      TestServer.await(() -> takesNewFields(heroes));
      someKeys().forEach(key -> heroes.put(key, drawHero()));
      story = name + " after the deploy";
      check(heroes, indexes, board);
      if (!declaresVersion) {
        try (Leasehold other = member()) {
          Table<byte[]> raw = other.table(name, AS_IT_IS);
          someKeys().forEach(key -> raw.put(key, respelt(codec.encode(drawHero()), codec)));
        }
        story = name + " with another system's spellings";
        check(heroes, indexes, board);
      }
    }
  }

  private Leasehold member() {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }

  /** A new field is held until the old build has gone. */
  private boolean takesNewFields(Table<Hero> heroes) {
    Hero hero = new Hero();
    FIELDS.forEach(field -> set(field, hero, field.values.size() - 1));
    try {
      heroes.put(KEYS.get(0), hero);
      return true;
    } catch (CodecException | UpdateFailedException held) {
      return false;
    }
  }

  private ObjectMapper drawMapper() {
    if (random.nextBoolean()) {
      return null;
    }
    return new ObjectMapper()
        .findAndRegisterModules()
        .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
        .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .configure(SerializationFeature.INDENT_OUTPUT, random.nextBoolean())
        .setDefaultPropertyInclusion(
            pick(List.of(JsonInclude.Include.ALWAYS, JsonInclude.Include.NON_NULL)));
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private List<String> someKeys() {
    return KEYS.stream().filter(key -> random.nextInt(3) == 0).toList();
  }

  /** The first of them is one of the first so many, of which five are numbers. */
  private List<Field<?>> drawFields(int firstAmong) {
    Field<?> first = FIELDS.get(random.nextInt(firstAmong));
    Field<?> second = pick(FIELDS);
    return second.equals(first) || random.nextBoolean() ? List.of(first) : List.of(first, second);
  }

  private static String[] namesOf(List<Field<?>> fields) {
    return fields.stream().map(Field::name).toArray(String[]::new);
  }

  private Hero drawHero() {
    Hero hero = new Hero();
    for (Field<?> field : FIELDS) {
      if (random.nextInt(5) > 0) {
        set(field, hero, random.nextInt(field.values.size()));
      }
    }
    hero.purse = random.nextInt(8) == 0 ? null : hero.purse;
    return hero;
  }

  private static <T> void set(Field<T> field, Hero hero, int number) {
    field.setter.accept(hero, field.values.get(number));
  }

  /** Makes some changes that another system's JSON may have, and that the codec still reads. */
  private byte[] respelt(byte[] own, Codec<Hero> codec) {
    List<Function<String, String>> changes =
        new ArrayList<>(
            List.of(
                json -> json.replaceAll("(\"(level|coins)\" ?: ?)(-?\\d+)", "$1\"$3\""),
                json -> json.replace("\"fame\"", "\"renown\""),
                json -> json.replaceAll("\"fame\" ?: ?3,", ""),
                json -> json.replaceAll("\"coins\" ?: ?7", ""),
                json -> json.replace("GOLD", "AURUM"),
                json -> json.replace("ffff", "FFFF").replace("00a\"", "00A\""),
                json -> json.replace("2027-01-01T10:00:00Z", "2027-01-01T10:00:00+0000"),
                json -> json.replace("T08:00:00\"", "T08:00:00.000\""),
                json -> json.replace("\"12:00:00\"", "\"12:00\"")));
    Collections.shuffle(changes, random);
    String json = new String(own, UTF_8);
    for (Function<String, String> change : changes.subList(0, 5)) {
      try {
        codec.decode(change.apply(json).getBytes(UTF_8));
        json = change.apply(json);
      } catch (CodecException unreadable) {
        // No such value can be stored.
      }
    }
    return json.getBytes(UTF_8);
  }

  private void check(Table<Hero> heroes, List<List<Field<?>>> indexes, Ranking board) {
    Map<String, Hero> all = heroes.getAll(KEYS);
    for (List<Field<?>> fields : indexes) {
      Index<Hero> index = heroes.index(namesOf(fields));
      List<String> sorted = sorted(all, fields, false);
      expect(index, sorted, key -> true, "all");
      checkRanges(index, fields.get(0), all, sorted);
    }
    board.catchUp().join();
    assertThat(board.top(KEYS.size()))
        .as("the ranking by %s of %s", List.of(namesOf(indexes.get(2))), story)
        .extracting(Ranking.Place::key)
        .isEqualTo(sorted(all, indexes.get(2), true));
  }

  private static List<String> sorted(Map<String, Hero> all, List<Field<?>> fields, boolean best) {
    Comparator<Hero> order =
        fields.stream().map(Field::ofHeroes).reduce(Comparator::thenComparing).orElseThrow();
    return all.keySet().stream()
        .filter(key -> fields.stream().allMatch(field -> field.hasPlace(all.get(key))))
        .sorted(
            Comparator.<String, Hero>comparing(all::get, best ? order.reversed() : order)
                .thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  private <T> void checkRanges(
      Index<Hero> index, Field<T> field, Map<String, Hero> all, List<String> sorted) {
    for (T bound : field.values) {
      if (bound.toString().equals("NaN") && bound instanceof Number) {
        continue;
      }
      Function<String, Integer> side =
          key -> field.order.compare(field.getter.apply(all.get(key)), bound);
      expect(index.where(bound), sorted, key -> side.apply(key) == 0, "where " + bound);
      expect(index.above(bound), sorted, key -> side.apply(key) > 0, "above " + bound);
      expect(index.atMost(bound), sorted, key -> side.apply(key) <= 0, "at most " + bound);
      if (bound instanceof String text) {
        String start = text.substring(0, Math.min(10, text.length()));
        expect(
            index.startingWith(start),
            sorted,
            key -> field.getter.apply(all.get(key)).toString().startsWith(start),
            "starting with " + start);
      }
    }
  }

  private void expect(
      Query<Hero> query, List<String> sorted, Predicate<String> matches, String what) {
    boolean withValues = random.nextBoolean();
    List<String> found = new ArrayList<>();
    String after = null;
    do {
      if (withValues) {
        Page<Page.Item<Hero>> page = query.page(after, 15);
        page.items().forEach(item -> found.add(item.key()));
        after = page.next();
      } else {
        Page<String> page = query.keys(after, 15);
        found.addAll(page.items());
        after = page.next();
      }
    } while (after != null);
    assertThat(found)
        .as("%s of %s, %s", what, query, story)
        .isEqualTo(sorted.stream().filter(matches).toList());
  }
}
