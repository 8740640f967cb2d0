package dev.leasehold.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.Value;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtobufCodecTest {
  private static final String GOLD = "field { name: 'gold' number: 1 type: TYPE_INT64 }";
  private static final String TITLE = "field { name: 'title' number: 3 type: TYPE_STRING }";
  private static final Build OLD = Build.of("", GOLD);
  private static final Build NEW =
      Build.of("field { name: 'enchant' number: 2 type: TYPE_INT32 }", GOLD + TITLE);
  private static final String ADA = "gold: 1 title: 'Countess' bag { name: 'sword' enchant: 9 }";

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();

  /** One version of a schema of players who have a bag of items. */
  private record Build(FileDescriptor file) {
    static Build of(String itemFields, String playerFields) {
      return of("proto3", itemFields, playerFields);
    }

    static Build of(String syntax, String itemFields, String playerFields) {
      String schema =
          """
          syntax: '%s'
          message_type { name: 'Item' field { name: 'name' number: 1 type: TYPE_STRING } %s }
          message_type { name: 'Player' %s
            field { name: 'bag' number: 2 label: LABEL_REPEATED type_name: 'Item' } }
          """
              .formatted(syntax, itemFields, playerFields);
      try {
        return new Build(
            FileDescriptor.buildFrom(
                TextFormat.parse(schema, FileDescriptorProto.class), new FileDescriptor[0]));
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }

    DynamicMessage make(String type, String text) {
      DynamicMessage.Builder builder = DynamicMessage.newBuilder(file.findMessageTypeByName(type));
      try {
        TextFormat.merge(text, builder);
      } catch (TextFormat.ParseException e) {
        throw new AssertionError(e);
      }
      return builder.build();
    }

    DynamicMessage player(String text) {
      return make("Player", text);
    }

    Codec<DynamicMessage> codec(String type) {
      return ProtobufCodec.of(make(type, ""));
    }
  }

  private Table<DynamicMessage> players(Build build) {
    return cluster.member().table("players", build.codec("Player"));
  }

  private static Struct struct(String... keys) {
    Struct.Builder struct = Struct.newBuilder();
    for (String key : keys) {
      struct.putFields(key, Value.newBuilder().setStringValue(key).build());
    }
    return struct.build();
  }

  @Test
  void generatedMessagesAreSharedAndEqualOnesAreTheSameRequest() {
    Table<Struct> table =
        cluster.member().table("t", ProtobufCodec.of(Struct.getDefaultInstance()));
    RequestId id = RequestId.of("order", Instant.now());
    table.put("k", struct("a", "b"), id);
    table.put("k", struct("b", "a"), id);
    assertThat(table.get("k")).isEqualTo(struct("a", "b")).isSameAs(table.get("k"));
    assertThat(table.compareAndSet("k", struct("b", "a"), struct("c"))).isTrue();
    assertThatThrownBy(() -> table.put("k", struct("half \ud83d")))
        .isInstanceOf(CodecException.class);
    assertThat(table.get("k")).isEqualTo(struct("c"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gold: 1 title: 'Countess'", "bag { name: 'sword' enchant: 9 }"})
  void anOldBuildNeitherUsesNorReplacesAMessageWithNewFields(String stored) {
    Table<DynamicMessage> newer = players(NEW);
    newer.put("ada", NEW.player(stored));
    Leasehold member = cluster.member();
    Table<DynamicMessage> older = member.table("players", OLD.codec("Player"));
    Transfer<DynamicMessage, DynamicMessage, Void, Void> move =
        new Transfer<>(
            "move",
            1,
            Codecs.none(),
            Codecs.none(),
            (from, to, unused) -> {
              to.set(from.get());
              from.set(OLD.player(""));
              return null;
            });
    for (ThrowingCallable write :
        List.<ThrowingCallable>of(
            () -> member.transact(move, older.key("ada"), older.key("bob"), null),
            () -> older.update("ada", player -> player),
            () -> older.compareAndSet("ada", OLD.player("gold: 1"), null),
            () -> older.put("ada", OLD.player("bag { name: 'sword' }")))) {
      assertThatThrownBy(write)
          .isInstanceOf(UpdateFailedException.class)
          .hasCauseInstanceOf(CodecException.class)
          .hasMessageContaining("reserved");
    }
    assertThat(newer.getAll(List.of("ada", "bob"))).isEqualTo(Map.of("ada", NEW.player(stored)));
  }

  @Test
  void anOldBuildDoesNotSetAOneofThatAnUnknownCaseWouldOverride() {
    String cases =
        "oneof_decl { name: 'pet' } field { name: 'cat' number: 4 type: TYPE_INT32 oneof_index: 0 }";
    Build old = Build.of("", GOLD + cases);
    Build next =
        Build.of(
            "", GOLD + cases + "field { name: 'dog' number: 5 type: TYPE_INT32 oneof_index: 0 }");
    Table<DynamicMessage> older = players(old);
    Table<DynamicMessage> newer = players(next);
    for (String dog : List.of("dog: 1", "dog: 0")) {
      newer.put("ada", next.player(dog));
      for (String text : List.of("cat: 2", "gold: 2")) {
        for (ThrowingCallable write :
            List.<ThrowingCallable>of(
                () -> older.put("ada", old.player(text)),
                () ->
                    older.update("ada", p -> p.toBuilder().mergeFrom(old.player(text)).build()))) {
          assertThatThrownBy(write)
              .isInstanceOf(UpdateFailedException.class)
              .hasCauseInstanceOf(CodecException.class)
              .hasMessageContaining("[5]");
          assertThat(newer.get("ada")).isEqualTo(next.player(dog));
        }
      }
    }
    newer.put("ada", next.player("cat: 1"));
    older.put("ada", old.player("cat: 2"));
    assertThat(newer.get("ada")).isEqualTo(next.player("cat: 2"));
  }

  @Test
  void anArgumentsNewFieldsAreNoticed() {
    Build old = Build.of("", GOLD);
    byte[] enchanted = NEW.codec("Player").encode(NEW.player("bag { enchant: 1 }"));
    Codec<DynamicMessage> older = old.codec("Player");
    assertThat(older.hasUnknownFields(old.player("bag { name: 'stick' }"))).isFalse();
    assertThat(older.hasUnknownFields(older.decode(enchanted))).isTrue();
  }

  @Test
  void norDoesItWriteAMessageOfATypeThatItHasReadInPart() {
    Build old = Build.of("", GOLD);
    Table<DynamicMessage> older = players(old);
    Table<DynamicMessage> mail = cluster.member().table("mail", old.codec("Item"));
    players(NEW).put("ada", NEW.player("gold: 1 bag { name: 'sword' }"));
    mail.put("bob", old.make("Item", "name: 'stick'"));
    older.update("ada", player -> player);

    players(NEW).put("ada", NEW.player("bag { name: 'sword' enchant: 9 }"));
    assertThat(older.get("ada").toString()).contains("sword");
    assertThatThrownBy(() -> mail.put("bob", old.make("Item", "name: 'sword'")))
        .isInstanceOf(CodecException.class);
    assertThatThrownBy(() -> older.delete("ada")).isInstanceOf(CodecException.class);
  }

  /** A member of either build. Both have the same procedures. */
  private final class Service {
    final Command<DynamicMessage, DynamicMessage, Void> replace;
    final Command<DynamicMessage, Long, Void> setGold;
    final Table<DynamicMessage> players;

    Service(Build build) {
      replace =
          new Command<>(
              "replace",
              1,
              build.codec("Player"),
              Codecs.none(),
              (cell, player) -> {
                cell.set(player);
                return null;
              });
      setGold =
          new Command<>(
              "set gold, or remove",
              1,
              Codecs.int64(),
              Codecs.none(),
              (cell, gold) -> {
                DynamicMessage.Builder player = cell.get().toBuilder();
                cell.set(gold < 0 ? null : player.mergeFrom(build.player("gold: " + gold)).build());
                return null;
              });
      players =
          cluster
              .member(builder -> builder.register(replace, setGold).timeout(Duration.ofSeconds(30)))
              .table("players", build.codec("Player"));
    }
  }

  @Test
  void anOldBuildsArgumentReplacesNoMessageWithNewFieldsAtAnyOwner() {
    Service older = new Service(OLD);
    Service newer = new Service(NEW);
    newer.players.put("ada", NEW.player(ADA));
    for (Service owner : List.of(newer, older)) {
      owner.players.prefer("ada");
      owner.players.prefer("bo");
      Throwable thrown =
          catchThrowable(() -> older.players.apply("ada", older.replace, OLD.player("gold: 2")));
      assertThat(newer.players.get("ada")).isEqualTo(NEW.player(ADA));
      assertThat(thrown).hasCauseInstanceOf(CodecException.class);
      older.players.apply("bo", older.replace, OLD.player("gold: 2"));
    }
    assertThat(newer.players.get("bo")).isEqualTo(NEW.player("gold: 2"));
  }

  @Test
  void theProceduresOfABuildThatHasReadInPartRunUnlessTheyWouldLoseWhatItMissed() {
    Service older = new Service(Build.of("", GOLD));
    Service newer = new Service(NEW);
    newer.players.put("ada", NEW.player(ADA));
    assertThat(older.players.get("ada")).isNotNull();
    for (Service owner : List.of(newer, older)) {
      owner.players.prefer("ada");
      assertThatThrownBy(() -> older.players.apply("ada", older.setGold, -1L))
          .hasCauseInstanceOf(CodecException.class);
      older.players.apply("ada", older.setGold, 5L);
    }
    assertThat(newer.players.get("ada")).isEqualTo(NEW.player(ADA.replace("gold: 1", "gold: 5")));
  }

  @Test
  void aMissedFieldIsFoundUnderAnotherMessagesNameAndInsideAnAny() {
    DynamicMessage ada = NEW.player(ADA);
    Schema<?> players = (Schema<?>) NEW.codec("Player");
    assertThat(players.settings(ada.toByteArray(), List.of("Hero.3")))
        .extracting(Setting::field)
        .containsExactly("Player.3");
    Schema<?> mail =
        (Schema<?>) ProtobufCodec.of(Any.getDefaultInstance(), List.of(NEW.player("")));
    assertThat(mail.settings(Any.pack(ada).toByteArray(), List.of("Player.3")))
        .extracting(Setting::field)
        .containsExactly("Player.3");
  }

  @Test
  void aMessageThatCameWithUnknownFieldsFromElsewhereIsNotStored() throws Exception {
    DynamicMessage parsed =
        OLD.player("").getParserForType().parseFrom(NEW.player(ADA).toByteArray());
    assertThatThrownBy(() -> players(OLD).put("ada", parsed)).isInstanceOf(CodecException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT64 0", "FIXED32 0", "BOOL false", "STRING ''"})
  void anOldBuildDoesNotUnsetADefaultThatANewOneHasMadeOptional(String kind) {
    String limit = "field { name: 'limit' number: 1 type: TYPE_" + kind.split(" ", -1)[0];
    Build next =
        Build.of("", limit + " proto3_optional: true oneof_index: 0 } oneof_decl { name: '_l' }");
    Table<DynamicMessage> newer = players(next);
    Table<DynamicMessage> older = players(Build.of("", limit + " }"));
    DynamicMessage set = next.player("limit: " + kind.split(" ", -1)[1]);
    newer.put("ada", next.player(""));
    older.update("ada", player -> player);
    newer.put("ada", set);
    assertThatThrownBy(() -> older.update("ada", player -> player))
        .hasCauseInstanceOf(CodecException.class)
        .hasMessageContaining("[limit]");
    assertThat(older.get("ada")).isNotNull();
    assertThat(newer.get("ada")).isEqualTo(set);
  }

  private static DynamicMessage read(String storedAs, String text, String readAs) {
    Build writer = Build.of("", "field { name: 'gold' number: 1 " + storedAs + " }");
    return Build.of("", "field { name: 'gold' number: 1 " + readAs + " }")
        .codec("Player")
        .decode(writer.codec("Player").encode(writer.player(text)));
  }

  @Test
  void aKnownFieldThatParsingWouldChangeIsAnError() {
    String many = "label: LABEL_REPEATED type: ";
    for (List<String> change :
        List.of(
            List.of("type: TYPE_INT64", "gold: 5000000000", "type: TYPE_INT32"),
            List.of("type: TYPE_INT32", "gold: 2", "type: TYPE_BOOL"),
            List.of(many + "TYPE_INT64", "gold: [1, 5000000000]", many + "TYPE_INT32"),
            List.of(many + "TYPE_STRING", "gold: ['a', 'a']", "type: TYPE_STRING"))) {
      assertThatThrownBy(() -> read(change.get(0), change.get(1), change.get(2)))
          .as("%s", change)
          .isInstanceOf(CodecException.class)
          .hasMessageContaining("Player.gold");
    }
    String unpacked = many + "TYPE_INT32 options { packed: false }";
    assertThat(read(unpacked, "gold: [0, -1]", many + "TYPE_INT64").getAllFields().values())
        .containsExactly(List.of(0L, -1L));
  }

  @Test
  void aReservedFieldIsDroppedAndOneOfAnotherTypeIsAnError() {
    Table<DynamicMessage> newer = players(NEW);
    newer.put("ada", NEW.player(ADA));
    Table<DynamicMessage> retyped = players(Build.of("", GOLD.replace("INT64", "STRING")));
    assertThatThrownBy(() -> retyped.get("ada")).isInstanceOf(CodecException.class);
    newer.put("ada", NEW.player("gold: 1 title: 'Countess'"));
    players(Build.of("", GOLD + "reserved_range { start: 3 end: 4 }")).update("ada", p -> p);
    assertThat(newer.get("ada")).isEqualTo(NEW.player("gold: 1"));
  }

  private static UnknownFieldSet constant99(int field) {
    return UnknownFieldSet.newBuilder().mergeVarintField(field, 99).build();
  }

  private static void assertReadButNotWritten(Message stored, String field) {
    Schema<Message> codec = (Schema<Message>) ProtobufCodec.of(stored.getDefaultInstanceForType());
    // A plain decoding would stop this JVM's writes of the generated class.
    Schema.Reading<Message> reading = codec.read(stored.toByteArray(), false);
    assertThat(reading.value().getAllFields()).isEqualTo(stored.getAllFields());
    assertThat(reading.unknown().refusal()).hasMessageContaining(field);
  }

  @Test
  void aGeneratedClassReadsANewConstantOfAClosedEnumAsAnUnknownField() {
    FieldDescriptorProto single =
        FieldDescriptorProto.newBuilder()
            .setName("sword")
            .setUnknownFields(constant99(FieldDescriptorProto.TYPE_FIELD_NUMBER))
            .build();
    assertReadButNotWritten(single, "FieldDescriptorProto.type");
    assertReadButNotWritten(
        DescriptorProto.newBuilder().addField(single).addReservedName("later").build(),
        "FieldDescriptorProto.type");
    assertReadButNotWritten(
        FieldOptions.newBuilder()
            .addTargets(FieldOptions.OptionTargetType.TARGET_TYPE_FILE)
            .setUnknownFields(constant99(FieldOptions.TARGETS_FIELD_NUMBER))
            .build(),
        "FieldOptions.targets");
  }

  @Test
  void aGeneratedClassNoticesAFurtherFieldInAMapsEntry() throws Exception {
    ByteString entry =
        UnknownFieldSet.parseFrom(struct("sword").toByteArray())
            .getField(Struct.FIELDS_FIELD_NUMBER)
            .getLengthDelimitedList()
            .get(0);
    UnknownFieldSet stored =
        UnknownFieldSet.newBuilder()
            .mergeLengthDelimitedField(1, entry.concat(constant99(3).toByteString()))
            .build();
    Schema.Reading<Struct> reading =
        ((Schema<Struct>) ProtobufCodec.of(Struct.getDefaultInstance()))
            .read(stored.toByteArray(), false);
    assertThat(reading.value()).isEqualTo(struct("sword"));
    assertThat(reading.unknown()).isNotNull();
    assertThat(reading.unknown().refusal()).hasMessageContaining("Struct.fields");
  }

  @Test
  void aGeneratedClassDoesNotWriteANewConstantOfAnOpenEnum() {
    Struct struct =
        Struct.newBuilder().putFields("k", Value.newBuilder().setNullValueValue(7).build()).build();
    Table<Struct> table =
        cluster.member().table("t", ProtobufCodec.of(Struct.getDefaultInstance()));
    assertThatThrownBy(() -> table.put("k", struct)).isInstanceOf(CodecException.class);
    assertThat(table.get("k")).isNull();
  }

  private static Build withKinds(String further) {
    return withKinds("proto3", further);
  }

  private static Build withKinds(String syntax, String further) {
    return Build.of(
        syntax,
        "field { name: 'kind' number: 2 type_name: 'Player.Kind' }",
        """
        enum_type { name: 'Kind' value { name: 'SWORD' number: 0 } %s }
        nested_type { name: 'SlotsEntry' options { map_entry: true }
          field { name: 'key' number: 1 type: TYPE_STRING }
          field { name: 'value' number: 2 type_name: 'Kind' } }
        field { name: 'held' number: 3 type_name: 'Kind' }
        field { name: 'seen' number: 4 label: LABEL_REPEATED type_name: 'Kind' }
        field { name: 'slots' number: 5 label: LABEL_REPEATED type_name: 'SlotsEntry' }
        """
            .formatted(further));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "held: %s",
        "seen: [SWORD, %s]",
        "bag { kind: %s }",
        "slots { key: 'a' value: %s }"
      })
  void aConstantOfAnOpenEnumIsWrittenOverOnlyIfItIsKnownOrReserved(String place) {
    Build old = withKinds("");
    Build next = withKinds("value { name: 'AXE' number: 1 }");
    Table<DynamicMessage> older = players(old);
    Table<DynamicMessage> newer = players(next);
    older.put("ada", old.player(place.replace("%s", "SWORD")));
    older.update("ada", player -> player);

    DynamicMessage axe = next.player(place.replace("%s", "AXE"));
    newer.put("ada", axe);
    assertThatThrownBy(() -> older.update("ada", player -> old.player("")))
        .hasCauseInstanceOf(CodecException.class);
    DynamicMessage read = older.get("ada");
    assertThat(read.toByteArray()).isEqualTo(axe.toByteArray());
    assertThatThrownBy(() -> older.put("bo", read))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("constant");
    players(withKinds("reserved_range { start: 1 end: 1 }")).update("ada", player -> player);
    assertThat(newer.get("ada")).isEqualTo(axe);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "held: AXE",
        "seen: [AXE, SWORD]",
        "bag { kind: AXE }",
        "slots { key: 'a' value: AXE }"
      })
  void aConstantOfAClosedEnumIsReadButNeverWrittenOver(String text) {
    Build next = withKinds("proto2", "value { name: 'AXE' number: 1 }");
    Table<DynamicMessage> newer = players(next);
    newer.put("ada", next.player(text));
    for (String further : List.of("", "reserved_range { start: 1 end: 1 }")) {
      Build old = withKinds("proto2", further);
      Table<DynamicMessage> older = players(old);
      assertThatThrownBy(() -> older.update("ada", player -> old.player("")))
          .hasCauseInstanceOf(CodecException.class)
          .hasMessageContaining("a constant in");
      assertThat(older.get("ada")).isNotNull();
      assertThatThrownBy(() -> older.put("bo", old.player(text.replace("AXE", "SWORD"))))
          .isInstanceOf(CodecException.class);
    }
    assertThat(newer.get("ada")).isEqualTo(next.player(text));
  }

  /** Each call has its own descriptor of Any, as a process has, so that no refusal spreads. */
  private Table<DynamicMessage> mail(Message... packed) throws Exception {
    FileDescriptor file =
        FileDescriptor.buildFrom(Any.getDescriptor().getFile().toProto(), new FileDescriptor[0]);
    DynamicMessage any = DynamicMessage.getDefaultInstance(file.findMessageTypeByName("Any"));
    List<Message> types = new ArrayList<>(List.of(packed));
    types.add(any);
    return cluster.member().table("mail", ProtobufCodec.of(any, types));
  }

  private Table<byte[]> rawMail() {
    return cluster.member().table("mail", Codecs.raw());
  }

  @Test
  void anOldBuildDoesNotReplaceNewFieldsInsideAnAny() throws Exception {
    Build old = Build.of("", GOLD);
    Table<byte[]> raw = rawMail();
    Table<DynamicMessage> older = mail(old.player(""));
    raw.put("ada", Any.pack(NEW.player("gold: 1")).toByteArray());
    DynamicMessage plain = older.update("ada", any -> any);
    older.put("bob", plain.getDefaultInstanceForType());

    Any packed = Any.pack(NEW.player("bag { enchant: 9 }"));
    for (Any stored : List.of(packed, Any.pack(packed))) {
      raw.put("ada", stored.toByteArray());
      assertThatThrownBy(() -> older.update("ada", any -> plain))
          .hasCauseInstanceOf(CodecException.class)
          .hasMessageContaining("Item with the fields [2]");
      assertThat(raw.get("ada")).isEqualTo(stored.toByteArray());
    }
    mail(NEW.player("")).update("ada", any -> any);
    assertThat(older.get("ada")).isNotNull();
    assertThatThrownBy(() -> older.put("bob", plain)).isInstanceOf(CodecException.class);
  }

  @Test
  void anAnyOfAnUnlistedTypeIsReadButNotWritten() throws Exception {
    byte[] stored = Any.pack(NEW.player(ADA)).toByteArray();
    rawMail().put("ada", stored);
    Table<DynamicMessage> unlisted = mail();
    assertThatThrownBy(() -> unlisted.update("ada", any -> any))
        .hasCauseInstanceOf(CodecException.class)
        .hasMessageContaining("'Player' (not listed");
    assertThat(unlisted.get("ada").toByteArray()).isEqualTo(stored);
  }

  @Test
  void aGeneratedAnyIsWrittenOnlyWithAListedType() {
    Codec<Any> codec =
        ProtobufCodec.of(Any.getDefaultInstance(), List.of(Struct.getDefaultInstance()));
    assertThat(codec).isNotEqualTo(ProtobufCodec.of(Any.getDefaultInstance()));
    Table<Any> table = cluster.member().table("t", codec);
    assertThatThrownBy(() -> table.put("k", Any.pack(NEW.player(ADA))))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("not listed");
    Any unsorted = Any.pack(struct("b", "a", ""));
    table.put("k", unsorted);
    assertThat(table.update("k", any -> any)).isEqualTo(unsorted);
  }
}
