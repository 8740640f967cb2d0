// A service stores Protocol Buffers through a codec of its own that compresses them. A canary adds
// a field and puts a player under a request id. The client retries at an old instance, which never
// reads that key. From then on every write of that class at the old instance is refused, on all
// keys, until it restarts. New in 0.11.0: on 0.10.0 it goes on writing.
// With "control" the canary leaves the field unset.
//
// Promise: the Javadoc of RequestId, "A deploy may change the argument's class between two tries";
// schemas.md
// stops a process only after it has read in part, or if "your program" decodes such bytes.
// Cause: RetryCheck.compare decodes the receipt's argument with the wrapper, whose format is equal
// in both builds (ArgumentForm.ofParts gives a protobuf codec 0). OwnCodecs.read catches what the
// inner codec reports only if the wrapper overrides keepsUnknownFields, so OutdatedTypes.decoded
// marks the type for good, though the program is never shown that object.
import java.nio.file.*;
import java.util.*;

public class RetryStopsOldInstance {
  static final String GAME =
      """
      import com.google.protobuf.*;
      import com.google.protobuf.DescriptorProtos.*;
      import java.io.*;
      import java.util.zip.*;
      public class Game {
        static final class Zipped<T> implements Codec<T> {
          final Codec<T> inner;
          Zipped(Codec<T> inner) { this.inner = inner; }
          public byte[] encode(T value) {
            try { return new DeflaterInputStream(new ByteArrayInputStream(inner.encode(value))).readAllBytes(); }
            catch (IOException e) { throw new UncheckedIOException(e); }
          }
          public T decode(byte[] bytes) {
            try { return inner.decode(new InflaterInputStream(new ByteArrayInputStream(bytes)).readAllBytes()); }
            catch (IOException e) { throw new UncheckedIOException(e); }
          }

          public String kind() {
            return "own";
          }
        }

        public static void main(String[] args) throws Exception {
          var file = FileDescriptorProto.newBuilder().setSyntax("proto3");
          var message = file.addMessageTypeBuilder().setName("Player");
          for (int i = 1; i <= Integer.getInteger("fields"); i++)
            message.addFieldBuilder().setName("f" + i).setNumber(i).setType(FieldDescriptorProto.Type.TYPE_INT64);
          var type = Descriptors.FileDescriptor.buildFrom(file.build(), new Descriptors.FileDescriptor[0])
              .getMessageTypes().get(0);
          Leasehold member = Edition.join();
          Table<DynamicMessage> players = member.table("player",
              new Zipped<>(dev.leasehold.protobuf.ProtobufCodec.of(DynamicMessage.getDefaultInstance(type))));
          Edition.serve(member, words -> {
            var player = DynamicMessage.newBuilder(type);
            for (int i = 2; i < words.length; i++)
              player.setField(type.findFieldByNumber(i - 1), Long.parseLong(words[i]));
            if (words[0].equals("put")) players.put(words[1], player.build());
            else players.put(words[1], player.build(), RequestId.of(words[0], Instant.ofEpochSecond(Long.getLong("at"))));
            return "stored";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Path module = Files.createTempDirectory("protobuf");
          Rig.sh(
              "javac -proc:none -nowarn -d %s -cp %s $(find leasehold-protobuf/src/main -name '*.java')"
                  .formatted(module, Rig.CP));
          Edition build = new Edition(GAME, module + ":" + Rig.CP);
          String at = "-Dat=" + System.currentTimeMillis() / 1000;
          var old = build.start("old", at, "-Dfields=1");
          var canary = build.start("canary", at, "-Dfields=2");
          old.result("put bo 5");
          canary.result("signup-1 ada 100 " + (control ? 0 : 7));
          old.ask("signup-1 ada 100");
          old.ask("put bo 6");
          Rig.sleep(4000);
          String answer = old.ask("put cy 1");
          return Edition.verdict(!answer.startsWith("ok"), "a new key to be stored", answer);
        });
  }
}
