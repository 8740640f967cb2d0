// A converter has a field with a DateTimeFormatter that uses parseDefaulting, as is usual for a
// pattern with an optional time. The first process stores a value and sets a timer. Every later
// process of the very same build is refused at table(...), and cannot run the timer. Each refusal
// has another code, so `schema --accept` does not admit it either. With "control" it has no
// parseDefaulting. With "static" the fields are static, which passes. 0.10.0 has it too.
//
// Promise: P8, P13; schemas.md: "A build that was admitted once can always come back".
// Cause: SettingTexts takes a formatter's toString for its form. The JDK's DefaultValueParser has
// none of its own, so that text has an identity hash.
import java.util.*;

public class DefaultingFormatRefusesRestart {
  static final String GAME =
      """
      import java.time.format.*;
      import java.time.temporal.ChronoField;
      public class Game {
        static DateTimeFormatter format() {
          return new DateTimeFormatterBuilder().appendPattern("uuuu-MM-dd[ HH:mm]")DEFAULTING.toFormatter(Locale.ROOT);
        }
        static class Out extends StdConverter<LocalDateTime, String> {
          STATIC final DateTimeFormatter format = format();
          public String convert(LocalDateTime time) { return format.format(time); }
        }
        static class In extends StdConverter<String, LocalDateTime> {
          STATIC final DateTimeFormatter format = format();
          public LocalDateTime convert(String text) { return LocalDateTime.parse(text, format); }
        }
        record Ban(@JsonSerialize(converter = Out.class) @JsonDeserialize(converter = In.class) LocalDateTime until) {}

        public static void main(String[] args) throws Exception {
          // Two JVMs that do just the same give out the same identity hashes. Real ones differ.
          for (long i = ProcessHandle.current().pid() % 97; i > 0; i--) new Object().hashCode();
          Codec<Ban> codec = Codecs.json(Ban.class);
          var pay = new Command<String, Ban, Void>("note", 1, codec, Codecs.none(), (note, ban) -> {
            note.set("ran");
            return null;
          });
          Ban ban = new Ban(LocalDateTime.of(2027, 3, 1, 12, 0));
          var set = new Command<String, Void, Void>("set", 1, Codecs.none(), Codecs.none(), (note, none) -> {
            note.set("waits");
            note.schedule("note", note.now().plusSeconds(4), pay, ban);
            return null;
          });
          Leasehold member = Edition.join(pay, set);
          Table<String> notes = member.table("note", Codecs.string());
          Edition.serve(member, words -> {
            if (words[0].equals("note")) return notes.get("ada");
            Table<Ban> bans = member.table("ban", codec);
            if (words[0].equals("put")) {
              bans.put("ada", ban);
              notes.apply("ada", set, null);
            }
            return bans.get("ada");
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          List<String> all = List.of(args);
          Edition build =
              new Edition(
                  GAME.replace(
                          "DEFAULTING",
                          control ? "" : ".parseDefaulting(ChronoField.HOUR_OF_DAY, 12)")
                      .replace("STATIC", all.contains("static") ? "static" : ""));
          var first = build.start("first");
          first.result("put");
          first.stop();
          var second = build.start("second");
          String got = second.ask("get");
          second.askWhile("note", "ok waits", 8);
          if (got.contains("--accept")) {
            Rig.say(
                rig.cli("schema", "ban", "--accept", got.replaceAll(".*--accept ", ""))
                    .lines()
                    .findFirst()
                    .get());
            build.start("third").ask("get");
          }
          return Edition.verdict(!got.startsWith("ok"), "the ban", got);
        });
  }
}
