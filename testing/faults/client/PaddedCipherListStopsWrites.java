// A player holds a set of packs, each with one or two encrypted codes. A new build pads each list
// to
// three slots with nulls, which values.md says is no addition. It takes some players for a newer
// build's, and after reading one it writes no player at all (V9). 0.7.1 wrote them all.
// With "control", the stored lists are equally long.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.leasehold.*;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.*;
import javax.crypto.Cipher;
import javax.crypto.spec.*;

public class PaddedCipherListStopsWrites {
  static byte[] cipher(int mode, byte[] iv, byte[] bytes) {
    try {
      Cipher c = Cipher.getInstance("AES/GCM/NoPadding");
      c.init(mode, new SecretKeySpec(new byte[16], "AES"), new GCMParameterSpec(128, iv));
      return c.doFinal(bytes);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static class Seal extends JsonSerializer<String> {
    public void serialize(String text, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      byte[] iv = Rig.noise(12), body = cipher(Cipher.ENCRYPT_MODE, iv, text.getBytes());
      out.writeBinary(ByteBuffer.allocate(12 + body.length).put(iv).put(body).array());
    }
  }

  public static class Open extends JsonDeserializer<String> {
    public String deserialize(JsonParser in, DeserializationContext unused) throws IOException {
      byte[] b = in.getBinaryValue();
      return new String(
          cipher(Cipher.DECRYPT_MODE, Arrays.copyOf(b, 12), Arrays.copyOfRange(b, 12, b.length)));
    }
  }

  public static class OldPack {
    @JsonSerialize(contentUsing = Seal.class)
    @JsonDeserialize(contentUsing = Open.class)
    public List<String> codes = new ArrayList<>();
  }

  public static class Pack {
    @JsonSerialize(contentUsing = Seal.class)
    @JsonDeserialize(contentUsing = Open.class)
    public List<String> codes;

    public void setCodes(List<String> stored) {
      codes = new ArrayList<>(stored);
      while (codes.size() < 3) codes.add(null);
    }
  }

  public static class OldPlayer {
    public HashSet<OldPack> packs = new HashSet<>();
  }

  public static class Player {
    public HashSet<Pack> packs = new HashSet<>();
  }

  public static class NewBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      Service.serve(
          member,
          key -> {
            players.put(key, Objects.requireNonNullElseGet(players.get(key), Player::new));
            return "written";
          });
    }
  }

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Service.check(
        () -> {
          try (Leasehold member = Service.join()) {
            Table<OldPlayer> players = member.table("player", Codecs.json(OldPlayer.class));
            for (int i = 0; i < 40; i++) {
              OldPlayer player = new OldPlayer();
              for (int codes : List.of(control ? 2 : 1, 2)) {
                OldPack pack = new OldPack();
                while (pack.codes.size() < codes) pack.codes.add("" + UUID.randomUUID());
                player.packs.add(pack);
              }
              players.put("p" + i, player);
            }
          }
          try (Service other = new Service(NewBuild.class)) {
            int failed = 0;
            for (int i = 0; i < 40; i++) failed += other.ask("p" + i).equals("written") ? 0 : 1;
            System.out.printf(
                "%d of 40 writes failed. A new player: %s%n", failed, other.ask("new"));
            return failed > 0;
          }
        });
  }
}
