package dev.leasehold.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.google.protobuf.Any;
import com.google.protobuf.Api;
import com.google.protobuf.DescriptorProtos.MessageOptions;
import com.google.protobuf.Message;
import com.google.protobuf.Mixin;
import com.google.protobuf.Option;
import com.google.protobuf.Timestamp;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.protobuf.ProtobufCodec;
import java.io.IOException;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A {@code PUT} resets a field that it leaves out only if the client says that it may. */
@Timeout(120)
class DroppedFieldsTest {
  record Item(String name, int gems) {}

  record Worn(Item hand, Item back, List<Item> bag, Map<String, Item> chest) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"name", "gems"})
  record Row(String name, int gems) {}

  @JsonSerialize(using = AsObject.class)
  @JsonDeserialize(using = FromEither.class)
  record Custom(String name, int lives, boolean isRow) {}

  record Holder(Custom item) {}

  static final class AsObject extends JsonSerializer<Custom> {
    @Override
    public void serialize(Custom item, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      if (item.isRow) {
        out.writeStartArray();
        out.writeString(item.name);
        out.writeNumber(item.lives);
        out.writeEndArray();
      } else {
        out.writeStartObject();
        out.writeStringField("name", item.name);
        out.writeNumberField("lives", item.lives);
        out.writeEndObject();
      }
    }
  }

  static final class FromEither extends JsonDeserializer<Custom> {
    @Override
    public Custom deserialize(JsonParser in, DeserializationContext context) throws IOException {
      JsonNode item = context.readTree(in);
      return item.isArray()
          ? new Custom(item.path(0).asText(), item.path(1).asInt(3), true)
          : new Custom(item.path("name").asText(), item.path("lives").asInt(3), false);
    }
  }

  static final class Open {
    public String name;
    @JsonAnySetter @JsonAnyGetter public Map<String, String> more = new TreeMap<>();
  }

  @AutoClose final Game game = new Game();
  final Client client = game.client("shop", "read:it", "write:it");

  private void refuses(String present, String body, String place) {
    client.put("it/a?drop-fields=true", present).is(204);
    String before = client.get("it/a").text();
    assertThat(client.put("it/a", body).is(409, "would-drop-fields").text()).contains(place);
    assertThat(client.get("it/a").text()).isEqualTo(before);
    client.put("it/a?drop-fields=true", body).is(204);
  }

  private void takes(String present, String body) {
    client.put("it/a?drop-fields=true", present).is(204);
    client.put("it/a", body).is(204);
  }

  @Test
  void namingAFieldInOneObjectDoesNotExcuseAnother() {
    game.member.table("it", Codecs.json(Worn.class));
    String axe = "{'name':'axe','gems':7}";
    refuses(
        "{'hand':" + axe + "}",
        "{'hand':{'name':'axe'},'back':{'name':'bow','gems':0}}",
        "$.hand.gems");
    refuses(
        "{'hand':" + axe + ",'back':{'name':'axe'}}",
        "{'hand':{'name':'axe'},'back':" + axe + "}",
        "$.hand.gems");
    refuses(
        "{'bag':[" + axe + "]}",
        "{'bag':[{'name':'bow','gems':7},{'name':'axe'}]}",
        "$.bag[0].gems");
    refuses(
        "{'bag':[" + axe + ",{'name':'axe'}]}",
        "{'bag':[{'name':'axe'},{'name':'bow','gems':0}]}",
        "$.bag[0].gems");
  }

  @Test
  void anObjectThatHasMovedKeepsItsFields() {
    game.member.table("it", Codecs.json(Worn.class));
    refuses(
        "{'chest':{'top':{'name':'axe','gems':7}}}",
        "{'chest':{},'hand':{'name':'axe'}}",
        "$.chest.top.gems");
  }

  record Loose(JsonNode hand, List<JsonNode> bag) {}

  @Test
  void soDoesOneThatNoLayoutDescribes() {
    game.member.table("it", Codecs.json(Loose.class));
    refuses(
        "{'hand':{'name':'axe','gems':7},'bag':[]}",
        "{'hand':null,'bag':[{'name':'ax'}]}",
        "$.hand.gems");
    takes(
        "{'hand':1,'bag':[{'name':'a','stats':{'x':1}}]}",
        "{'hand':1,'bag':[{'name':'a','stats':{'x':2}}]}");
  }

  @Test
  void anItemThatIsKeptMayBeEitherOfTwoThatItsClientCannotTellApart() {
    game.member.table("it", Codecs.json(Worn.class));
    String axe = "{'name':'axe','gems':7}";
    refuses("{'bag':[{'name':'axe'}," + axe + "]}", "{'bag':[{'name':'axe'}]}", "$.bag[1].gems");
    takes("{'bag':[" + axe + ",{'name':'cap'}]}", "{'bag':[{'name':'cap'}]}");
  }

  @Test
  void aLongNameAboveManyObjectsIsHeldOnce() {
    // A path for each of these objects would take 4 GB.
    String items = String.join(",", Collections.nCopies(50_000, "{'name':'a'}"));
    Parts parts =
        new Parts(
            Json.parse(
                ("{'" + "n".repeat(40_000) + "':[" + items + "]}")
                    .replace('\'', '"')
                    .getBytes(UTF_8)),
            Layout.OPAQUE,
            new Place());
    assertThat(parts.all.get(1).pattern).isSameAs(parts.all.get(50_000).pattern);
  }

  @Test
  void theTilesOfAGridHaveHashesOfTheirOwn() {
    String tiles =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "{\"x\":%d,\"y\":%d}".formatted(i % 100, i / 100))
            .collect(Collectors.joining(",", "[", "]"));
    Parts parts = new Parts(Json.parse(tiles.getBytes(UTF_8)), Layout.OPAQUE, new Place());
    assertThat(parts.all.stream().map(part -> part.likeness().hashCode()).distinct().count())
        .isGreaterThan(9_900);
  }

  @Test
  void aClientMayLeaveOutWhatIsUnsetAndRemoveWhatItSees() {
    game.member.table("it", Codecs.json(Worn.class));
    String axe = "{'name':'axe','gems':7}";
    takes("{'bag':[" + axe + "]}", "{'bag':[{'name':'cap'}," + axe + "]}");
    takes(
        "{'bag':[{'name':'cap'}," + axe + "]}", "{'bag':[{'name':'cap'},{'name':'ax','gems':8}]}");
    takes("{'bag':[{'name':'cap'}," + axe + "]}", "{'bag':[{'name':'cap'}]}");
    takes("{'chest':{'top':" + axe + "}}", "{'chest':{}}");
    takes("{'hand':" + axe + "}", "{'hand':{'name':'ax','gems':0},'back':{'name':'bow'}}");
  }

  record Hero(int level, Boolean giftWaiting) {
    Hero {
      giftWaiting = giftWaiting == null ? level >= 30 : giftWaiting;
    }
  }

  @Test
  void aDefaultMayDependOnAnotherField() {
    game.member.table("it", Codecs.json(Hero.class));
    refuses("{'level':50,'giftWaiting':false}", "{'level':51}", "$.giftWaiting");
    takes("{'level':50,'giftWaiting':true}", "{'level':51}");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Stick.class)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Stick.class, name = "stick"),
    @JsonSubTypes.Type(value = Wand.class, name = "wand")
  })
  interface Gear {}

  record Stick(String name, int gems) implements Gear {}

  record Wand(String name) implements Gear {}

  @Test
  void anObjectWithNoTypeIdKeepsItsClassAndItsFields() {
    game.member.table("it", Codecs.json(Gear.class));
    refuses("{'@type':'wand','name':'a'}", "{'name':'a'}", "the type of $");
    refuses("{'@type':'stick','name':'a','gems':7}", "{'name':'a'}", "$.gems");
    takes("{'@type':'stick','name':'a','gems':7}", "{'name':'b','gems':7}");
  }

  @Test
  void aRowThatIsCutShortIsRefused() {
    game.member.table("it", Codecs.json(Row.class));
    refuses("['axe',7]", "['bow']", "$.gems");
    takes("['axe',0]", "['bow']");
  }

  @Test
  void soIsWhatASerializerWrites() {
    game.member.table("it", Codecs.json(Holder.class));
    refuses("{'item':{'name':'a','lives':0}}", "{'item':{'name':'a'}}", "$.item.lives");
    takes("{'item':{'name':'a','lives':3}}", "{'item':{'name':'b'}}");
    refuses("{'item':['a',1]}", "{'item':['b']}", "$.item[1]");
    takes("{'item':['a',3]}", "{'item':['b']}");
  }

  @Test
  void andAFieldThatTheClassKeepsInAMap() {
    game.member.table("it", Codecs.json(Open.class));
    refuses("{'name':'a','rune':'ice'}", "{'name':'a'}", "$.rune");
  }

  @Test
  void aMessageIsComparedByItsFields() {
    game.member.table(
        "it", ProtobufCodec.of(Api.getDefaultInstance(), List.of(Mixin.getDefaultInstance())));
    Mixin whole = Mixin.newBuilder().setName("a").setRoot("r").build();
    Mixin part = whole.toBuilder().clearRoot().build();
    Function<Mixin, String> listed = each -> sent(Api.newBuilder().addMixins(each).build());
    Function<Mixin, String> packed =
        each ->
            sent(Api.newBuilder().addOptions(Option.newBuilder().setValue(Any.pack(each))).build());

    refuses(listed.apply(whole), listed.apply(part), "$.mixins[0].root");
    refuses(packed.apply(whole), packed.apply(part), "root");
    takes(listed.apply(whole), listed.apply(whole.toBuilder().setRoot("s").build()));
    takes(listed.apply(part), listed.apply(whole));
  }

  @Test
  void aMessageThatSpellsOutADefaultClearsItsField() {
    game.member.table("it", ProtobufCodec.of(Api.getDefaultInstance()));
    // Its one mixin has the name "a", and the root "r" or "".
    takes(
        sent(HexFormat.of().parseHex("32060a0161120172")),
        sent(HexFormat.of().parseHex("32050a01611200")));
    assertThat(client.get("it/a").text()).isEqualTo(sent(HexFormat.of().parseHex("32030a0161")));
  }

  @Test
  void aReservedFieldIsRefused() {
    // The number 4 of this message is reserved.
    game.member.table("it", ProtobufCodec.of(MessageOptions.getDefaultInstance()));
    assertThat(client.put("it/a", sent(new byte[] {0x20, 50})).is(400, "bad-value").text())
        .contains("[4]");
  }

  @Test
  void aTimeMayLoseItsFraction() {
    game.member.table("it", ProtobufCodec.of(Timestamp.getDefaultInstance()));
    Timestamp.Builder time = Timestamp.newBuilder().setSeconds(5);
    takes(sent(time.setNanos(1).build()), sent(time.clearNanos().build()));
  }

  private static String sent(Message message) {
    return sent(message.toByteArray());
  }

  private static String sent(byte[] bytes) {
    return "'" + Base64.getEncoder().encodeToString(bytes) + "'";
  }

  @Test
  void nothingShowsTheFieldsOfAnApplicationsFormat() {
    game.member.table(
        "it",
        new Codec<Item>() {
          @Override
          public byte[] encode(Item item) {
            return (item.name + "*".repeat(item.gems)).getBytes(UTF_8);
          }

          @Override
          public Item decode(byte[] bytes) {
            String name = new String(bytes, UTF_8).replace("*", "");
            return new Item(name, bytes.length - name.length());
          }

          @Override
          public String kind() {
            return "stars";
          }
        });
    String whole = sent("axe**".getBytes(UTF_8));
    client.put("it/new", whole).is(204);
    takes(whole, whole);
    refuses(whole, sent("axe".getBytes(UTF_8)), "format");
  }

  @Test
  void aTokenThatMayNotReadLearnsNothingOfTheKey() {
    game.member.table("it", Codecs.json(Item.class));
    Client blind = game.client("blind", "write:it");
    blind.put("it/set", "{'name':'axe','gems':7}").is(204);
    blind.put("it/unset", "{'name':'axe','gems':0}").is(204);
    String refusal = blind.put("it/set", "{'name':'bow'}").is(409, "would-drop-fields").text();
    assertThat(blind.put("it/unset", "{'name':'bow'}").text()).isEqualTo(refusal);
    assertThat(blind.put("it/absent", "{'name':'bow'}").text()).isEqualTo(refusal);
    blind.put("it/set?drop-fields=true", "{'name':'bow'}").is(204);
  }
}
