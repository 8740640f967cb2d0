// A player holds a set of coupons, whose codes are stored as {"key": 1, "iv": ..., "data": ...}.
// The service then encrypts with key 2, and still decrypts with key 1. It can neither read nor
// overwrite the players, which 0.7.1 could (V1, V9). With "control", the key stays the same.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.leasehold.*;
import java.io.IOException;
import java.util.*;
import javax.crypto.Cipher;
import javax.crypto.spec.*;

public class RotatedKeyMakesSetUnreadable {
  static int currentKey = 1;

  static byte[] cipher(int mode, int key, byte[] iv, byte[] bytes) {
    try {
      byte[] secret = new byte[16];
      secret[0] = (byte) key;
      Cipher c = Cipher.getInstance("AES/GCM/NoPadding");
      c.init(mode, new SecretKeySpec(secret, "AES"), new GCMParameterSpec(128, iv));
      return c.doFinal(bytes);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static class Seal extends JsonSerializer<String> {
    public void serialize(String text, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      byte[] iv = Rig.noise(12);
      out.writeStartObject();
      out.writeNumberField("key", currentKey);
      out.writeBinaryField("iv", iv);
      out.writeBinaryField("data", cipher(Cipher.ENCRYPT_MODE, currentKey, iv, text.getBytes()));
      out.writeEndObject();
    }
  }

  public static class Open extends JsonDeserializer<String> {
    public String deserialize(JsonParser in, DeserializationContext context) throws IOException {
      JsonNode n = context.readTree(in);
      byte[] iv = n.get("iv").binaryValue(), data = n.get("data").binaryValue();
      return new String(cipher(Cipher.DECRYPT_MODE, n.get("key").asInt(), iv, data));
    }
  }

  public record Coupon(
      String shop,
      @JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class) String code) {}

  public record Player(long gold, Set<Coupon> coupons) {}

  public static class Other {
    public static void main(String[] args) throws Exception {
      currentKey = Integer.parseInt(args[0]);
      Leasehold member = Service.join();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Service.serve(
          member,
          key -> {
            Player p = players.get(key);
            players.put(key, new Player(p.gold() + 1, p.coupons()));
            return players.get(key).gold();
          });
    }
  }

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Service.check(
        () -> {
          try (Leasehold member = Service.join()) {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            for (int i = 0; i < 20; i++) {
              players.put("p" + i, new Player(500, Set.of(new Coupon("forge", "code " + i))));
            }
          }
          int failed = 0;
          String example = "";
          try (Service other = new Service(Other.class, control ? "1" : "2")) {
            for (int i = 0; i < 20; i++) {
              String answer = other.ask("p" + i);
              if (!answer.equals("501") && failed++ == 0) example = answer;
            }
          }
          System.out.printf("%d of 20 players cannot be used. %s%n", failed, example);
          return failed > 0;
        });
  }
}
