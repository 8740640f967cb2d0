package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.Table;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IndexTest {
  enum Type {
    AXE,
    SWORD
  }

  record Seller(String guild) {}

  record Lot(Type type, long price, Seller seller, List<String> tags, String note) {
    Lot(Type type, long price) {
      this(type, price, null, List.of(), "");
    }
  }

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<Lot> lots = cluster.member().table("lot", Codecs.json(Lot.class));

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aQueryGivesFullPagesInEitherDirection() {
    lots.putAll(
        IntStream.range(0, 400)
            .boxed()
            .collect(Collectors.toMap(i -> "lot-" + i, i -> new Lot(Type.values()[i % 2], i))));
    Index<Lot> byPrice = lots.index("type", "price").create();
    Query<Lot> swords = byPrice.where(Type.SWORD);

    assertThat(swords.keys(null, 3).items()).containsExactly("lot-1", "lot-3", "lot-5");
    assertThat(swords.above(7).atMost(11).keys(null, 50))
        .isEqualTo(new Page<>(List.of("lot-9", "lot-11"), null));
    assertThat(swords.atLeast(7).below(11).descending().keysAsync(null, 50).join().items())
        .containsExactly("lot-9", "lot-7");
    assertThat(byPrice.where("AXE", 8).page(null, 5).items().get(0).value())
        .isEqualTo(new Lot(Type.AXE, 8));
    assertThat(byPrice.startingWith("SW").keys(null, 1000).items()).hasSize(200);

    List<Long> prices = new ArrayList<>();
    String after = null;
    do {
      Page<Page.Item<Lot>> page = swords.descending().page(after, 50);
      assertThat(page.items()).hasSize(50);
      page.items().forEach(item -> prices.add(item.value().price()));
      after = page.next();
    } while (after != null);
    assertThat(prices).isEqualTo(IntStream.range(0, 200).mapToObj(i -> 399 - 2L * i).toList());
  }

  @Test
  void aProcessThatKnowsNoIndexKeepsItRight() {
    Index<Lot> byGuild = lots.index("seller.guild", "-price").create();
    Table<Lot> other = cluster.member().table("lot", Codecs.json(Lot.class));
    for (int price = 1; price <= 4; price++) {
      other.put(
          "lot-" + price, new Lot(Type.AXE, price, new Seller("red"), List.of(), "x".repeat(9000)));
    }
    other.put("no seller", new Lot(Type.AXE, 9));
    other.update("lot-1", lot -> new Lot(lot.type(), 7, lot.seller(), lot.tags(), lot.note()));
    other.delete("lot-2");
    other.erase("lot-3");

    assertThat(byGuild.keys(null, 10).items()).containsExactly("lot-1", "lot-4");
    assertThat(other.indexes())
        .extracting(Index::fields)
        .containsExactly(List.of("seller.guild", "-price"));
  }

  @Test
  void aKeyWhoseTimeIsUpIsRemovedBeforeItIsLeftOut() {
    Index<Lot> byPrice = lots.index("price").create();
    for (int i = 0; i < 30; i++) {
      (i < 25 ? lots.expiringAfter(Duration.ofHours(1)) : lots)
          .put("lot-" + i, new Lot(Type.AXE, i));
    }
    assertThat(byPrice.page(null, 1).items().get(0).expiresAt()).isPresent();
    cluster.advanceTime(Duration.ofHours(2));
    Table<Lot> other = cluster.member().table("lot", Codecs.json(Lot.class));

    assertThat(other.index("price").keys(null, 2).items()).containsExactly("lot-25", "lot-26");
    assertThat(other.keys("", null, 100).items()).hasSize(5);
  }

  @Test
  void largeValuesMakePagesShorterAndLoseNoKey() {
    Index<Lot> byPrice = lots.index("price").create();
    for (int i = 0; i < 12; i++) {
      lots.put("lot-" + i, new Lot(Type.AXE, i, null, List.of(), "x".repeat(300_000)));
    }
    Page<Page.Item<Lot>> first = byPrice.page(null, 100);
    assertThat(first.items()).hasSizeBetween(1, 11);
    assertThat(byPrice.keys(first.next(), 100).items()).hasSize(12 - first.items().size());
  }

  record Typed(
      Instant at,
      OffsetDateTime offset,
      LocalDate day,
      LocalDateTime local,
      Date date,
      UUID id,
      Optional<BigDecimal> amount,
      Map<String, Float> skills) {}

  @Test
  void eachTypeIsFoundByItsJavaValue() {
    Table<Typed> table = cluster.member().table("typed", Codecs.json(Typed.class));
    Typed value =
        new Typed(
            Instant.parse("2027-01-01T10:00:00.120Z"),
            OffsetDateTime.parse("2027-01-01T10:00+05:30"),
            LocalDate.of(2027, 1, 1),
            LocalDateTime.of(2027, 1, 1, 10, 0),
            Date.from(Instant.ofEpochMilli(1_800_000_000_100L)),
            UUID.randomUUID(),
            Optional.of(new BigDecimal("0.10")),
            Map.of("aim", 0.1f));
    table.put("k", value);
    Map.of(
            "at",
            value.at(),
            "offset",
            value.offset().toInstant(),
            "day",
            value.day(),
            "local",
            value.local(),
            "date",
            value.date(),
            "id",
            value.id(),
            "amount",
            0.1,
            "skills.aim",
            0.1f)
        .forEach(
            (field, wanted) ->
                assertThat(table.index(field).create().where(wanted).keys(null, 5).items())
                    .as(field)
                    .containsExactly("k"));
    assertFinds(table.index("offset").atLeast(value.offset()));
    assertFinds(table.index("local").atLeast(value.local()));
    assertFinds(table.index("date").atLeast(value.date()));
    assertThatIllegalStateException()
        .isThrownBy(() -> table.index("at", "id").create())
        .withMessageContaining(Limits.MAX_INDEXES + " indexes already");
  }

  enum Metal {
    @JsonProperty("iron")
    IRON,
    @JsonProperty("gold")
    GOLD
  }

  record Part(Optional<Metal> metal) {}

  record Annotated(
      Metal metal,
      Map<String, Part> parts,
      Map<String, Metal> trims,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Type type,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant at,
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate day) {}

  @Test
  void aValueIsAskedForAsItsAnnotationsStoreIt() {
    Table<Annotated> table =
        cluster.member().table("annotated", Codecs.versioned(Codecs.json(Annotated.class), 1));
    Instant at = Instant.parse("2027-01-01T10:00:00.120Z");
    LocalDate day = LocalDate.of(2027, 1, 2);
    Map<String, Part> parts = Map.of("hilt", new Part(Optional.of(Metal.GOLD)));
    table.put(
        "k", new Annotated(Metal.IRON, parts, Map.of("tip", Metal.GOLD), Type.SWORD, at, day));
    assertFinds(table.index("ore|metal").create().where(Metal.IRON));
    assertFinds(table.index("ore|metal").where("iron"));
    assertFinds(table.index("parts.hilt.metal").create().where(Metal.GOLD));
    assertFinds(table.index("trims.tip").create().where(Metal.GOLD));
    assertFinds(table.index("type", "at").create().where(Type.SWORD, at));
    assertFinds(table.index("type", "at").where(Type.SWORD).below(at.plusMillis(1)));
    assertFinds(table.index("day").create().where(day));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> table.index("day").atLeast(day))
        .withMessageContaining("'02.01.2027'");
  }

  record Timed(Instant at, Optional<Instant> seen, Date date, LocalDate day) {}

  @Test
  void aTimeIsAskedForAsTheServicesMapperStoresIt() {
    Table<Timed> table =
        cluster
            .member()
            .table("timed", Codecs.json(new ObjectMapper().findAndRegisterModules(), Timed.class));
    Instant at = Instant.parse("2027-01-01T10:00:00.120Z");
    LocalDate day = LocalDate.of(2027, 1, 2);
    table.put("k", new Timed(at, Optional.of(at), Date.from(at), day));
    assertFinds(table.index("at").create().atMost(at));
    assertThat(table.index("at").below(at).keys(null, 5).items()).isEmpty();
    assertFinds(table.index("seen").create().where(at));
    assertFinds(table.index("date").create().atLeast(Date.from(at)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> table.index("day").create().where(day))
        .withMessageContaining("not stored as a number or a text");
  }

  private static void assertFinds(Query<?> query) {
    assertThat(query.keys(null, 5).items()).containsExactly("k");
  }

  @Test
  void anIndexAnswersOnlyFromItsCreationToItsDrop() {
    Index<Lot> byPrice = lots.index("price");
    byPrice.drop();
    assertThatIllegalStateException()
        .isThrownBy(() -> byPrice.keys(null, 1))
        .withMessage("There is no index lot(price). Create it first");
    assertThat(byPrice.create().create().isReady()).isTrue();
    byPrice.drop();
    assertThat(byPrice.isReady()).isFalse();
    assertThat(lots.indexes()).isEmpty();
    assertThat(lots.history().keptFor()).isEmpty();
  }

  @Test
  void anIndexThatWouldStayEmptyIsRefused() {
    for (String field : List.of("prize", "seller", "seller.name", "tags", "price.gold")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> lots.index(field).create())
          .withMessageContaining("has no field '" + field + "'");
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.member().table("gold", Codecs.int64()).index("a").create())
        .withMessageContaining("Only JSON");
    assertThat(lots.index("cost|price").create().isReady()).isTrue();
  }
}
