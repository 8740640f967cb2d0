/**
 * A plain record has the field giftWaiting, which older values lack. For those it is true from
 * level 30 up, as in Kotlin's "val giftWaiting: Boolean = level >= 30". A player claims the gift.
 * An old client then renames her with a PUT that lacks the field, under the right If-Match. It gets
 * 204, the acknowledged claim is undone, and she claims the gift again. It tests "A PUT that leaves
 * out a field is refused if the key has that field set" (http.md). In the control the default is
 * always true.
 */
public class PutResetsFieldWithDerivedDefault {
  static final String GAME =
      """
      import dev.leasehold.*;
      public class Game {
        record Hero(String name, int level, long gems, Boolean giftWaiting) {
          Hero { if (giftWaiting == null) giftWaiting = %s; }
        }
        static final Command<Hero, Void, Long> CLAIM =
            new Command<>("claim", 1, Codecs.none(), Codecs.int64(), (cell, none) -> {
              Hero hero = cell.get();
              if (!hero.giftWaiting()) throw new RefusedException("NO_GIFT", "no gift is waiting");
              cell.set(new Hero(hero.name(), hero.level(), hero.gems() + 100, false));
              return cell.get().gems();
            });
        public static void main(String[] args) throws Exception {
          Leasehold member = Leasehold.builder().coordinators(args[1]).register(CLAIM).start();
          member.table("hero", Codecs.json(Hero.class)).put("ada", new Hero("Ada", 50, 0, true));
          dev.leasehold.http.LeaseholdHttp.start(member, "127.0.0.1:" + args[2]);
          System.out.println("listening");
          Thread.sleep(Long.MAX_VALUE);
        }
      }
      """;

  public static void main(String[] args) {
    Served.run(
        () -> {
          Rig rig = new Rig(1, 1, 200).up();
          Served game =
              Served.ofSource(rig, 7480, GAME.formatted(args.length > 0 ? "true" : "level >= 30"));
          String token = Served.token(rig, "site read:hero write:hero run:claim:hero");
          String path = "tables/hero/keys/ada";
          String claim = Served.json("{'keys':[{'table':'hero','key':'ada'}]}");
          Served.need(
              game.call(token, "POST", "procedures/claim/1", claim).status() == 200, "a claim");
          Served.need(
              game.call(token, "POST", "procedures/claim/1", claim).status() == 409, "only one");
          Served.Reply read = game.call(token, "GET", path, null);
          Rig.say("GET: " + read);
          String old = Served.json("{'name':'Lovelace','level':50,'gems':'100'}");
          Rig.say(
              "PUT " + old + ": " + game.call(token, "PUT", path, old, "If-Match", read.etag()));
          Rig.say("GET: " + game.call(token, "GET", path, null));
          Served.Reply again = game.call(token, "POST", "procedures/claim/1", claim);
          Rig.say("a further claim: " + again);
          Served.verdict(again.status() == 200, "a PUT reset a field that it left out");
        });
  }
}
