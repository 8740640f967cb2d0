// A record's constructor drops the buffs that have run out. A player with 500 gold and a buff of 5
// s
// is stored and read. Once the buff has run out, no get or update of that player works, at any
// process. With "control", the buff lasts a day.
//
// Promise: P8, and the Javadoc of Codecs.json, rule 2: the codec sees state that comes from a
// clock. The known
// limits except this; the known issues lack it.
// Cause: only a component that always comes from outside is refused when the codec is made.
public class ClockMakesValueUnreadable {
  static final String GAME =
      """
      public class Game {
        record Buff(String name, Instant until) {}
        record Player(long gold, List<Buff> buffs) {
          Player {
            buffs = buffs.stream().filter(buff -> buff.until().isAfter(Instant.now())).toList();
          }
        }

        static Table<Player> players;

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            if (players == null) players = member.table("player", Codecs.json(Player.class));
            if (words[0].equals("put")) {
              Instant until = Instant.now().plusSeconds(Long.parseLong(words[1]));
              players.put("ada", new Player(500, List.of(new Buff("haste", until))));
            }
            return players.get("ada").gold();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME);
          var one = build.start("one");
          String written = one.ask("put " + (control ? 86400 : 5));
          if (Edition.isRefusal(written)) return Edition.verdict(false, "no loss", "a refusal");
          Edition.need(written.equals("ok 500"), "the write");
          one.stop();
          Rig.sleep(5000);
          String read = build.start("two").ask("get").split(":")[0];
          Edition.need(read.matches("ok .*|CodecException"), "an answer");
          return Edition.verdict(!read.equals("ok 500"), "ok 500", read);
        });
  }
}
