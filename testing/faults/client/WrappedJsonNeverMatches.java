// A codec compresses Codecs.json, as a cipher would wrap it. Once a deploy has added a field with a
// random default, compareAndSet(k, get(k), x) is false for ever. With "control" it is not wrapped.
import dev.leasehold.*;
import java.io.*;
import java.util.*;
import java.util.zip.*;

public class WrappedJsonNeverMatches {
  static boolean control;

  record Zipped<V>(Codec<V> inner) implements Codec<V> {
    public byte[] encode(V value) {
      return all(new DeflaterInputStream(new ByteArrayInputStream(inner.encode(value))));
    }

    public V decode(byte[] bytes) {
      return inner.decode(all(new InflaterInputStream(new ByteArrayInputStream(bytes))));
    }

    public boolean keepsUnknownFields() {
      return inner.keepsUnknownFields();
    }

    public boolean hasUnknownFields(V decoded) {
      return inner.hasUnknownFields(decoded);
    }

    static byte[] all(InputStream stream) {
      try (stream) {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static <V> Codec<V> codec(Class<V> type) {
    return control ? Codecs.json(type) : new Zipped<>(Codecs.json(type));
  }

  public static class OldPlayer {
    public long gold = 100;
  }

  public static class NewPlayer {
    public long gold;
    public UUID session = UUID.randomUUID();
  }

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      control = List.of(args).contains("control");
      Leasehold member = Service.join();
      Service.serve(
          member,
          key -> member.table("player", codec(OldPlayer.class)).putIfAbsent(key, new OldPlayer()));
    }
  }

  public static void main(String[] args) {
    control = List.of(args).contains("control");
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(OldBuild.class, args)) {
            old.ask("ada");
            Table<NewPlayer> players = member.table("player", codec(NewPlayer.class));
            int tries = 0;
            while (tries < 50 && !players.compareAndSet("ada", players.get("ada"), new NewPlayer()))
              tries++;
            System.out.println(
                "compareAndSet, with no other writer, was false " + tries + " times");
            return tries == 50;
          }
        });
  }
}
