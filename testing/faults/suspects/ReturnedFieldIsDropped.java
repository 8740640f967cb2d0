// The first build's player has "fame". The second removes it by the manual, with @Retired. The
// third
// adds a field of that name again, and rolls out beside the second. It stores 500 fame, and an
// instance of the second build then adds gold: the fame is gone, and no call has failed. With
// "control", the third build's field has a new name, and its write is held back.
//
// Promise: P1 and P8; the Javadoc of dev.leasehold: an old build "writes nothing that could lose
// the field".
// That
// page's table also describes this loss, but neither the promises nor the known issues do.
// Cause: the entry takes a field that it has had for a rollback, so it is neither refused nor held.
public class ReturnedFieldIsDropped {
  static final String GAME =
      """
      public class Game {
        RETIRED static class Player {
          public long gold;
          public FIELD
        }

        static Table<Player> players;

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            if (players == null) players = member.table("player", Codecs.json(Player.class));
            switch (words[0]) {
              case "create" -> players.put("ada", new Player());
              case "earn" -> players.update("ada", ada -> { ada.gold += 5; return ada; });
              case "honour" -> players.update("ada", ada -> { ada.NAME = 500; return ada; });
              default -> {}
            }
            return players.get("ada").NAME;
          });
        }
      }
      """;

  static Edition with(String field) throws Exception {
    return new Edition(
        GAME.replace("RETIRED", "").replace("FIELD", "long NAME;").replace("NAME", field));
  }

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String retiring = GAME.replace("RETIRED", "@Retired(\"fame\")");
          var first = with("fame").start("first");
          first.require("create", "0");
          first.stop();
          var second =
              new Edition(retiring.replace("public FIELD", "").replace("NAME", "gold"))
                  .start("second");
          second.require("earn", "5");
          Edition next =
              control
                  ? new Edition(retiring.replace("FIELD", "long NAME;").replace("NAME", "renown"))
                  : with("fame");
          var third = next.start("third");
          String honoured = third.ask("honour");
          if (Edition.isRefusal(honoured)) return Edition.verdict(false, "no loss", "a refusal");
          Edition.need(honoured.equals("ok 500"), "the write");
          second.ask("earn");
          String fame = third.result("get");
          return Edition.verdict(!fame.equals("500"), "500 fame", fame);
        });
  }
}
