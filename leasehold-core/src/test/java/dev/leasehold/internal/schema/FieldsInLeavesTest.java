package dev.leasehold.internal.schema;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static dev.leasehold.internal.schema.Builds.json;
import static dev.leasehold.internal.schema.Builds.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The entry also has the fields of what Jackson writes by itself. */
class FieldsInLeavesTest {
  @JsonTypeName("Item")
  record Item(String name) {}

  @JsonTypeName("Item")
  record Worn(String name, long wear) {}

  @JsonTypeName("Item")
  static final class Battered {
    public String name;
    public long wear = 9;
  }

  record Bag<T>(@JsonValue List<T> items) {
    @JsonCreator
    Bag {}
  }

  record Hand<T>(AtomicReference<T> held) {}

  record Chain<T>(@JsonSerialize(as = List.class) List<T> held) {}

  record Formatted<T>(
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<T> held) {}

  static final class Merged<T> {
    @JsonMerge public List<T> held = new ArrayList<>();
  }

  record Typed<T>(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
          List<T> held) {}

  static final class Open<T> {
    @JsonAnyGetter @JsonAnySetter final Map<String, T> held = new LinkedHashMap<>();
  }

  @JsonDeserialize(as = Box.class)
  interface Container<T> {
    T held();
  }

  record Box<T>(T held) implements Container<T> {}

  static final class Beside<T> {
    @JsonTypeInfo(
        use = JsonTypeInfo.Id.NAME,
        include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
        property = "kind")
    public T held;
  }

  static Stream<Arguments> holders() {
    return Stream.of(
        Arguments.of(Bag.class, "[%s]", "$[].wear"),
        Arguments.of(Open.class, "{'left':%s}", "$.*.wear"),
        Arguments.of(Container.class, "{'held':%s}", "$.held.wear"),
        Arguments.of(Beside.class, "{'held':%s,'kind':'Item'}", "$.held<Item>.wear"),
        Arguments.of(Paired.class, "{'held':{'wear':%s}}", "$.held<in parameter 2>.wear"),
        Arguments.of(Hand.class, "{'held':%s}", "$.held.wear"),
        Arguments.of(Chain.class, "{'held':[%s]}", "$.held[].wear"),
        Arguments.of(Formatted.class, "{'held':[%s]}", "$.held[].wear"),
        Arguments.of(Merged.class, "{'held':[%s]}", "$.held[].wear"),
        Arguments.of(Typed.class, "{'held':[{'Item':%s}]}", "$.held[]<Item>.wear"));
  }

  private static Codec<Object> codecOf(Class<?> holder, Class<?> item) {
    return JsonCodec.of(null, TypeFactory.defaultInstance().constructParametricType(holder, item));
  }

  @ParameterizedTest
  @MethodSource("holders")
  void aFieldIsAddedGuardedAndRetiredThere(Class<?> holder, String form, String path) {
    Builds builds = Builds.of();
    builds.open(codecOf(holder, Item.class));
    builds.open(codecOf(holder, Worn.class));
    Codec<Object> old = builds.open(codecOf(holder, Item.class));
    String without = form.formatted("{'name':'axe'}");

    Object read = Value.of(json(form.formatted("{'name':'axe','wear':0}"))).decodeWhole(old);
    assertThat(text(Value.encode(old, read).bytes())).isEqualTo(without);
    byte[] set = json(form.formatted("{'name':'axe','wear':7}"));
    assertThatThrownBy(() -> Value.of(set).decodeWhole(old)).hasMessageContaining("wear");
    assertThat(text(new StoredFields(builds.entry, set).without(path))).isEqualTo(without);
    assertThatThrownBy(() -> builds.open(codecOf(holder, Battered.class)))
        .hasMessageContaining(path);
  }

  interface Sparse {
    @JsonTypeName("Item")
    @JsonInclude(NON_DEFAULT)
    record Item(String name, long wear) {}
  }

  interface Weathered {
    @JsonTypeName("Item")
    record Item(String name, long wear) {
      public Item {
        if (wear == 0 && "axe".equals(name)) {
          wear = 9;
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("holders")
  void newCodeNeverChangesWhatAMissingFieldStoodForThere(
      Class<?> holder, String form, String path) {
    Builds builds = Builds.of();
    builds.open(codecOf(holder, Sparse.Item.class));
    Codec<Object> newer = builds.open(codecOf(holder, Weathered.Item.class));
    Value stored = Value.of(json(form.formatted("{'name':'axe'}")));
    assertThatThrownBy(() -> stored.decodeWhole(newer), path).hasMessageContaining("wear");
  }

  static class Same<T> extends StdConverter<List<T>, List<T>> {
    @Override
    public List<T> convert(List<T> items) {
      return items;
    }
  }

  static final class SameItems extends Same<Item> {}

  static final class SameWorn extends Same<Worn> {}

  record ConvertedItems(
      @JsonSerialize(converter = SameItems.class) @JsonDeserialize(converter = SameItems.class)
          List<Item> held) {}

  record ConvertedWorn(
      @JsonSerialize(converter = SameWorn.class) @JsonDeserialize(converter = SameWorn.class)
          List<Worn> held) {}

  @Test
  void aFieldIsAddedInAConvertedList() {
    Builds builds = Builds.of(ConvertedItems.class, ConvertedWorn.class);
    assertThat(builds.rewrite(ConvertedItems.class, "{'held':[{'name':'axe','wear':0}]}"))
        .isEqualTo("{'held':[{'name':'axe'}]}");
  }

  /** Only Jackson's reading of the whole class can skip a null. */
  static class Skipping {
    @JsonSetter(nulls = Nulls.SKIP)
    public String name = "axe";
  }

  static final class ThreeLives extends Skipping {
    public long lives = 3;
  }

  @JsonInclude(NON_DEFAULT)
  static final class FiveLives extends Skipping {
    public long lives = 5;
  }

  @Test
  void soIsOneOfAClassThatJacksonReads() {
    Builds.of(FiveLives.class).refuses(ThreeLives.class, "$.lives");
    Builds builds = Builds.of(Skipping.class, ThreeLives.class);
    assertThat(builds.rewrite(Skipping.class, "{'name':'bow','lives':3}"))
        .isEqualTo("{'name':'bow'}");
    assertThatThrownBy(() -> builds.read(Skipping.class, "{'name':'bow','lives':0}"))
        .hasMessageContaining("lives");
  }

  @JsonInclude(NON_DEFAULT)
  static final class Reviving extends Skipping {
    public long lives = 5;

    public void setName(String given) {
      name = given;
      lives = given.length();
    }
  }

  @Test
  void itsSettersCannotChangeWhatWasLeftOut() {
    assertThatThrownBy(() -> Builds.of(FiveLives.class).read(Reviving.class, "{'name':'bow'}"))
        .hasMessageContaining("lives");
  }

  static long setting;

  @JsonInclude(NON_DEFAULT)
  static class Configured extends Skipping {
    public long lives = setting;
  }

  static final class Reconfigured extends Configured {}

  @Test
  void norCanASetting() {
    setting = 3;
    Builds builds = Builds.of(Configured.class);
    setting = 5;
    builds.refuses(Reconfigured.class, "$.lives");
  }

  @JsonInclude(NON_DEFAULT)
  static final class Wand {
    public int charges = 3;

    Wand with(int others) {
      charges = others;
      return this;
    }
  }

  static final class Replacing {
    public Wand wand = new Wand().with(5);
  }

  static final class Merging {
    @JsonMerge public Wand wand = new Wand();
  }

  static final class MergingFive {
    @JsonMerge public Wand wand = new Wand().with(5);
  }

  @Test
  void aMergedObjectHasTheDefaultsThatItsHolderGivesIt() {
    Builds.of(Replacing.class, Merging.class).refuses(MergingFive.class, "$.wand.charges");
    Builds.of(Merging.class).refuses(MergingFive.class, "$.wand.charges");
  }

  static final class Naming extends StdConverter<String, Item> {
    @Override
    public Item convert(String name) {
      return new Item(name);
    }
  }

  record Converting(
      @JsonSerialize(converter = Naming.class) String one,
      @JsonSerialize(contentConverter = Naming.class) List<String> all) {}

  @Test
  void aFieldsConverterHasTheFieldsOfWhatItMakes() {
    assertThat(
            Stream.of("$.one.name", "$.all[].name").map(Builds.of(Converting.class).entry::field))
        .doesNotContainNull();
  }

  static final class Passing extends JsonSerializer<Object> {
    @Override
    public void serialize(Object value, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      provider.defaultSerializeValue(value, json);
    }
  }

  record Closed<T>(@JsonSerialize(using = Passing.class) T held) {}

  record Hiding(Closed<Wand> wand) {}

  @Test
  void behindASerializerNothingIsLeftOut() {
    assertThat(Builds.of().write(Hiding.class, new Hiding(new Closed<>(new Wand()))))
        .contains("'charges':3");
  }

  record Graded(List<ConstantsTest.Two> grades) {}

  record Regraded(List<ConstantsTest.Inserted> grades) {}

  @Test
  void andOrdinalsKeepTheirConstants() {
    Builds builds = Builds.of();
    builds.open(codecOf(Closed.class, Graded.class));
    assertThatThrownBy(() -> builds.open(codecOf(Closed.class, Regraded.class)))
        .hasMessageContaining("(stored 1) has [RARE]");
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Single(int id) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Triple(int id, int wear, int rune) {}

  @Test
  void aPlaceAtTheEndOfAnArrayIsAddedAndRetiredLikeAField() {
    Builds builds = Builds.of(Single.class, Triple.class);
    assertThat(builds.entry.rollout().held()).containsExactly("$[1]", "$[2]");
    assertThat(builds.rewrite(Single.class, "[1,0,0]")).isEqualTo("[1]");
    assertThatThrownBy(() -> builds.read(Single.class, "[1,0,9]")).hasMessageContaining("[2]");
    StoredFields set = new StoredFields(builds.entry, json("[1,77,9]"));
    assertThat(text(set.without("$[1]"))).isEqualTo("[1,0,9]");
    assertThat(text(set.without("$[2]"))).isEqualTo("[1,77]");
    assertThat(
            JsonSettings.in(
                (JsonCodec<?>) Codecs.json(Triple.class), json("[1,0,9]"), List.of("1", "2"), ""))
        .extracting(Setting::field)
        .containsExactly("2");
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @Retired("rune")
  record Runeless(int id, int wear) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @Retired("wear")
  record Wearless(int id) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @Reinterpreted("gem")
  record Gemmed(int id, int wear, int gem) {}

  @Test
  void aRetiredLastPlaceIsDroppedAndNoOther() {
    assertThat(Builds.of(Triple.class).rewrite(Runeless.class, "[1,77,9]")).isEqualTo("[1,77]");
    assertThat(Builds.of(Triple.class).rewrite(Wearless.class, "[1,77,0]")).isEqualTo("[1]");
    assertThatThrownBy(() -> Builds.of(Triple.class).read(Wearless.class, "[1,77,9]"))
        .hasMessageContaining("[2]");
    assertThatThrownBy(() -> Builds.of(Triple.class, Gemmed.class).read(Runeless.class, "[1,77,9]"))
        .hasMessageContaining("[2]");
  }

  @Test
  void noFieldTakesAPlaceThatABuildDrops() {
    Builds.of(Triple.class, Runeless.class, Triple.class).refuses(Gemmed.class, "would drop $[2]");
  }

  record Rows<T>(@JsonFormat(shape = JsonFormat.Shape.ARRAY) List<T> held) {}

  record RowSet<T>(@JsonFormat(shape = JsonFormat.Shape.ARRAY) Set<T> held) {}

  @ParameterizedTest
  @ValueSource(classes = {Rows.class, RowSet.class})
  void soIsOneInACollectionThatHasTheFormat(Class<?> holder) {
    Builds builds = Builds.of();
    builds.open(codecOf(holder, Item.class));
    builds.open(codecOf(holder, Worn.class));
    Codec<Object> old = builds.open(codecOf(holder, Item.class));
    Object read = Value.of(json("{'held':[['axe',0],['bow',0]]}")).decodeWhole(old);
    assertThat(text(Value.encode(old, read).bytes())).isEqualTo("{'held':[['axe'],['bow']]}");
    for (String set : List.of("['bow',7]", "['bow',0,0]")) {
      byte[] stored = json("{'held':[['axe',0]," + set + "]}");
      assertThatThrownBy(() -> Value.of(stored).decodeWhole(old))
          .hasMessageContaining("which this build does not know");
    }
  }

  record Paired<T>(Map.Entry<String, T> held) {}

  @Test
  void aHoldFindsAFieldWhosePlaceIsNotKnown() {
    Builds builds = Builds.of();
    builds.open(codecOf(Paired.class, Item.class));
    builds.open(codecOf(Paired.class, Worn.class));
    String path = builds.entry.rollout().held().get(0);
    assertThat(new StoredFields(builds.entry, json("{'held':['a',{'wear':7}]}")).maySet(path))
        .isTrue();
    assertThat(new StoredFields(builds.entry, json("{'held':{'a':{'wear':7}}}")).maySet(path))
        .isTrue();
    assertThat(new StoredFields(builds.entry, json("{'held':{'a':{'wear':0}}}")).maySet(path))
        .isFalse();
  }

  record Hero(AtomicReference<Worn> held) {}

  @Test
  void whatRelease08CouldNotSeeIsNotTakenForAdded() {
    Builds builds =
        Builds.after08(
                "{'step':'FIELD','name':'held','holds':2,'kinds':['converted']}],[{'step':'ANY','name':''}")
            .then(Hero.class);
    assertThat(builds.entry.field("$.held.wear").notes()).isEmpty();
  }
}
