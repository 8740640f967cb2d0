// A deploy turns a message's `string items = 1`, which holds "3,4", into `repeated int32 items =
// 1`.
// It is admitted, and the player has the items 51, 44 and 52. With "back", a packed list of the
// items 65 and 66 becomes `repeated string`, and reads as "AB". With "control", the text becomes a
// single int32, whose read fails.
//
// Promise: P8; changelog: table(...) refuses "Protocol Buffers types that read each other's bytes
// otherwise".
// Cause: FieldEncodings lists a packed number under "(wire type 0)" and "[]", and a text, bytes or
// a
// message under "(wire type 2)". A packed list has wire type 2 as well, but the paths never meet.
import com.google.protobuf.*;
import com.google.protobuf.DescriptorProtos.*;
import dev.leasehold.*;
import java.util.*;

public class PackedListReadsTextAsNumbers {
  static DynamicMessage player(String type, Object items) throws Exception {
    var file = FileDescriptorProto.newBuilder().setSyntax("proto3");
    var field = file.addMessageTypeBuilder().setName("Player").addFieldBuilder();
    field.setName("items").setNumber(1).setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type));
    if (items instanceof List) field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
    var player =
        Descriptors.FileDescriptor.buildFrom(file.build(), new Descriptors.FileDescriptor[0])
            .getMessageTypes()
            .get(0);
    return DynamicMessage.newBuilder(player).setField(player.getFields().get(0), items).build();
  }

  public static void main(String[] args) {
    Site.run(
        () -> {
          boolean back = List.of(args).contains("back"),
              control = List.of(args).contains("control");
          Rig rig = new Rig(1, 1, 120).up();
          DynamicMessage ada = back ? player("INT32", List.of(65, 66)) : player("STRING", "3,4");
          try (Leasehold old = rig.member()) {
            old.table("player", Proto.codec(ada)).put("ada", ada);
          }
          var next =
              control
                  ? player("INT32", 1)
                  : back ? player("STRING", List.of()) : player("INT32", List.of());
          try {
            var read =
                rig.member().table("player", Proto.codec(next)).get("ada").getAllFields().values();
            System.out.println(
                "wrote " + ada.getAllFields().values() + ", expected a refusal, got " + read);
            return true;
          } catch (CodecException refusal) {
            System.out.println(refusal.getMessage());
            return false;
          }
        });
  }
}
