import com.google.protobuf.*;
import dev.leasehold.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;

/** Compiles leasehold-protobuf as it is, since testing/jars lacks that module. */
class Proto {
  private static Class<?> codecs;

  @SuppressWarnings("unchecked")
  static <M extends Message> Codec<M> codec(M prototype, Message... packed) throws Exception {
    if (codecs == null) {
      Path dir = Files.createTempDirectory("protobuf");
      Site.must(
          "javac -proc:none -nowarn -d "
              + dir
              + " -cp "
              + Rig.CP
              + " $(find leasehold-protobuf/src/main -name '*.java')");
      codecs =
          new URLClassLoader(new URL[] {dir.toUri().toURL()})
              .loadClass("dev.leasehold.protobuf.ProtobufCodec");
    }
    return (Codec<M>)
        codecs.getMethod("of", Message.class, List.class).invoke(null, prototype, List.of(packed));
  }
}
