// A compressing codec holds one JSON codec in its one instance field. Its class also has a constant
// for another table, as Kotlin's companion objects and many Java classes do. A deploy moves an
// ordinal in the guilds' table. It is admitted, and a MEMBER reads as an OFFICER. With "control"
// the constant is in another class. That fails too, while WrappedJsonReadsInNewSense is open.
// With "other" a table of compressed texts, which holds no JSON at all, must open in a build that
// has changed the constant's class. That passes.
//
// Promise: P8. An attempt to fix the other program failed on these two cases: see
// journal/bugs/wrapped-json-read-in-new-sense.md.
import java.util.*;

public class WrappersConstantHidesChange {
  static final String GAME =
      """
      import java.io.*;
      import java.util.zip.*;
      public class Game {
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) enum Rank { RANKS }
        record Guild(Rank rank) {}
        record Player(GOLD gold) {}

        static final class Gzip<T> implements Codec<T> {
          INSIDE
          private final Codec<T> inner;
          Gzip(Codec<T> inner) { this.inner = inner; }
          public byte[] encode(T value) {
            var bytes = new ByteArrayOutputStream();
            try (var out = new GZIPOutputStream(bytes)) { out.write(inner.encode(value)); }
            catch (IOException e) { throw new UncheckedIOException(e); }
            return bytes.toByteArray();
          }
          public T decode(byte[] bytes) {
            try (var in = new GZIPInputStream(new ByteArrayInputStream(bytes))) { return inner.decode(in.readAllBytes()); }
            catch (IOException e) { throw new UncheckedIOException(e); }
          }
          public boolean keepsUnknownFields() { return inner.keepsUnknownFields(); }
          public boolean hasUnknownFields(T value) { return inner.hasUnknownFields(value); }

          public String kind() {
            return "own";
          }
        }
        OUTSIDE

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            if (words[0].equals("chat")) {
              Table<String> chat = member.table("chat", new Gzip<>(Codecs.string()));
              chat.put("ada", "hello");
              return chat.get("ada");
            }
            Table<Guild> guilds = member.table("guild", new Gzip<>(Codecs.json(Guild.class)));
            if (words[0].equals("put")) guilds.put("ada", new Guild(Rank.MEMBER));
            return guilds.get("ada").rank();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String constant =
              "static final Codec<Player> PLAYER = new Gzip<>(Codecs.json(Player.class));";
          String game =
              GAME.replace("INSIDE", control ? "" : constant)
                  .replace("OUTSIDE", control ? constant : "");
          String before = "MEMBER, OFFICER";
          var old = new Edition(game.replace("RANKS", before).replace("GOLD", "long")).start("old");
          if (List.of(args).contains("other")) {
            old.require("chat", "hello");
            var next =
                new Edition(game.replace("RANKS", before).replace("GOLD", "String")).start("new");
            String got = next.ask("chat");
            return Edition.verdict(!got.equals("ok hello"), "the texts' table to open", got);
          }
          old.require("put", "MEMBER");
          var next =
              new Edition(game.replace("RANKS", "OFFICER, MEMBER").replace("GOLD", "long"))
                  .start("new");
          String got = next.ask("get");
          return Edition.verdict(got.equals("ok OFFICER"), "MEMBER or a refusal", got);
        });
  }
}
