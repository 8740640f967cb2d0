// A deploy turns a message's int64 into an sint64. It is admitted, and reads 501 gold as -251.
// With "control", the field becomes a uint64.
//
// Promise: P8.
// Cause: both types have the same bytes, and a table of messages has no entry.
import com.google.protobuf.*;
import com.google.protobuf.DescriptorProtos.*;
import dev.leasehold.*;

public class ZigzagChangesMeaning {
  static DynamicMessage player(String type) throws Exception {
    var file = FileDescriptorProto.newBuilder().setSyntax("proto3");
    var gold = file.addMessageTypeBuilder().setName("Player").addFieldBuilder();
    gold.setName("gold").setNumber(1).setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type));
    var built =
        Descriptors.FileDescriptor.buildFrom(file.build(), new Descriptors.FileDescriptor[0]);
    var player = built.getMessageTypes().get(0);
    return DynamicMessage.newBuilder(player).setField(player.getFields().get(0), 501L).build();
  }

  public static void main(String[] args) {
    Site.run(
        () -> {
          Rig rig = new Rig(1, 1, 120).up();
          DynamicMessage ada = player("INT64");
          rig.member().table("player", Proto.codec(ada)).put("ada", ada);
          var next = Proto.codec(player(args.length > 0 ? "UINT64" : "SINT64"));
          try {
            String read = "" + rig.member().table("player", next).get("ada");
            System.out.println("expected gold: 501 or a refusal, got " + read);
            return !read.strip().equals("gold: 501");
          } catch (CodecException refusal) {
            System.out.println(refusal.getMessage());
            // The command that the refusal names must admit the build.
            Rig.say(rig.cli(refusal.getMessage().replaceAll(".*run: leasehold ", "").split(" ")));
            rig.member().table("player", next);
            return false;
          }
        });
  }
}
