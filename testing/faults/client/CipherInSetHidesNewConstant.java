// A player's items are a Set of objects with one encrypted text each, and are written as arrays or
// have @JsonIdentityInfo. The new build uses a new enum constant, for which the old build has a
// fallback. The old build adds gold, and the constant is gone. With "control" the IV is fixed, and
// the old build is refused.
import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.leasehold.*;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.*;
import javax.crypto.Cipher;
import javax.crypto.spec.*;

public class CipherInSetHidesNewConstant {
  static boolean control;

  public static class Seal extends JsonSerializer<String> {
    public void serialize(String text, JsonGenerator out, SerializerProvider p) throws IOException {
      byte[] iv = control ? new byte[12] : Rig.noise(12);
      byte[] body = cipher(Cipher.ENCRYPT_MODE, iv, text.getBytes());
      out.writeBinary(ByteBuffer.allocate(12 + body.length).put(iv).put(body).array());
    }
  }

  public static class Open extends JsonDeserializer<String> {
    public String deserialize(JsonParser in, DeserializationContext c) throws IOException {
      byte[] b = in.getBinaryValue();
      return new String(
          cipher(Cipher.DECRYPT_MODE, Arrays.copyOf(b, 12), Arrays.copyOfRange(b, 12, b.length)));
    }
  }

  static byte[] cipher(int mode, byte[] iv, byte[] bytes) {
    try {
      Cipher c = Cipher.getInstance("AES/GCM/NoPadding");
      c.init(mode, new SecretKeySpec(new byte[16], "AES"), new GCMParameterSpec(128, iv));
      return c.doFinal(bytes);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  enum OldKind {
    SWORD,
    OTHER;

    @JsonCreator
    static OldKind of(String name) {
      return name.equals("SWORD") ? SWORD : OTHER;
    }
  }

  enum NewKind {
    SWORD,
    OTHER,
    DRAGON
  }

  @JsonPropertyOrder({"receipt", "kind"})
  public static class Item<K> {
    @JsonSerialize(using = Seal.class)
    @JsonDeserialize(using = Open.class)
    public String receipt = "GPA.1";

    public K kind;
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public static class Row<K> extends Item<K> {}

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  public static class Numbered<K> extends Item<K> {}

  record OldPlayer(long gold, Set<Row<OldKind>> rows, Set<Numbered<OldKind>> numbered) {}

  record NewPlayer(long gold, Set<Row<NewKind>> rows, Set<Numbered<NewKind>> numbered) {}

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      control = args.length > 0;
      Leasehold member = Service.join();
      Table<OldPlayer> players = member.table("player", Codecs.json(OldPlayer.class));
      Service.serve(
          member, k -> players.update(k, p -> new OldPlayer(p.gold + 1, p.rows, p.numbered)).gold);
    }
  }

  static <T extends Item<NewKind>> Set<T> dragon(T item) {
    item.kind = NewKind.DRAGON;
    return Set.of(item);
  }

  public static void main(String[] args) {
    control = args.length > 0;
    Service.check(
        () -> {
          boolean lost = false;
          try (Leasehold member = Service.join();
              Service old = new Service(OldBuild.class, args)) {
            Table<NewPlayer> players = member.table("player", Codecs.json(NewPlayer.class));
            players.put("arrays", new NewPlayer(100, dragon(new Row<>()), Set.of()));
            players.put("ids", new NewPlayer(100, Set.of(), dragon(new Numbered<>())));
            for (String key : List.of("arrays", "ids")) {
              String added = old.ask(key);
              NewPlayer now = players.get(key);
              NewKind kind = (now.rows.isEmpty() ? now.numbered : now.rows).iterator().next().kind;
              System.out.println(key + ": the old build adds gold: " + added + "; now " + kind);
              lost |= kind != NewKind.DRAGON;
            }
          }
          return lost;
        });
  }
}
