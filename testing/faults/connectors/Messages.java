import com.google.protobuf.*;
import com.google.protobuf.DescriptorProtos.*;
import dev.leasehold.*;
import java.util.*;

/** A helper: a member whose table "player" holds a message of Protocol Buffers. */
class Messages {
  /** It is: message Player { string name = 1; int64 gold = 2; reserved 3; } */
  static void serve(String[] args) throws Exception {
    DescriptorProto.Builder type = DescriptorProto.newBuilder().setName("Player");
    type.addFieldBuilder()
        .setName("name")
        .setNumber(1)
        .setType(FieldDescriptorProto.Type.TYPE_STRING);
    type.addFieldBuilder()
        .setName("gold")
        .setNumber(2)
        .setType(FieldDescriptorProto.Type.TYPE_INT64);
    type.addReservedRangeBuilder().setStart(3).setEnd(4);
    FileDescriptorProto file =
        FileDescriptorProto.newBuilder()
            .setName("p.proto")
            .setSyntax("proto3")
            .addMessageType(type)
            .build();
    Message prototype =
        DynamicMessage.getDefaultInstance(
            Descriptors.FileDescriptor.buildFrom(file, new Descriptors.FileDescriptor[0])
                .getMessageTypes()
                .get(0));
    Leasehold member = Leasehold.builder().coordinators(args[1]).start();
    member.table(
        "player",
        (Codec<?>)
            Class.forName("dev.leasehold.protobuf.ProtobufCodec")
                .getMethod("of", Message.class)
                .invoke(null, prototype));
    Served.listen(member, args[2]);
    Thread.sleep(Long.MAX_VALUE);
  }

  static Served.Reply put(Served at, String token, String hex) {
    String body = '"' + Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hex)) + '"';
    Served.Reply reply = at.call(token, "PUT", "tables/player/keys/ada", body);
    Rig.say("PUT of " + hex + ": " + reply);
    return reply;
  }

  static String get(Served at, String token) {
    String body = at.call(token, "GET", "tables/player/keys/ada", null).body();
    String hex = HexFormat.of().formatHex(Base64.getDecoder().decode(body.replace("\"", "")));
    Rig.say("GET: " + hex);
    return hex;
  }
}
