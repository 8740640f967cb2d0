import java.nio.file.*;
import java.util.*;
import javax.tools.ToolProvider;

/**
 * A new build adds the field "count" to the argument of "buy", and sells three potions. A support
 * tool, whose token may only read history, then lists that player's history through an old
 * instance. It is shown the argument without the count, as if that were whole. From then on that
 * instance refuses every purchase by every player, from Java and over HTTP, also after the new
 * build has gone, while it says that it is live. It tests "A build never reads an argument in
 * another sense than it was written" (dev.leasehold), and that a read changes nothing. The control
 * asks the new instance.
 */
public class HistoryReadStopsPurchases {
  static final String GAME =
      """
      import dev.leasehold.*;
      import java.time.*;
      public class Game {
        record Order(String item%s) {}
        static final Command<Long, Order, Long> BUY =
            new Command<>("buy", 1, Codecs.json(Order.class), Codecs.int64(), (gold, order) -> {
              gold.set((gold.get() == null ? 1000 : gold.get()) - 5 * %s);
              return gold.get();
            });
        public static void main(String[] args) throws Exception {
          Leasehold member = Leasehold.builder().coordinators(args[1]).register(BUY).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          gold.history().keepFor(Duration.ofDays(1));
          dev.leasehold.http.LeaseholdHttp.start(member, "127.0.0.1:" + args[2]);
          System.out.println("listening");
          while (System.in.read() >= 0) {
            try {
              System.out.println("Java: bought, " + gold.apply("cy", BUY, new Order("potion"%s)));
            } catch (RuntimeException e) {
              System.out.println("Java: live " + member.isLive() + " " + member.problems() + " " + e);
            }
          }
        }
      }
      """;

  static Served start(Rig rig, int port, String source) throws Exception {
    Path folder = Files.createTempDirectory("build");
    Path file = Files.writeString(folder.resolve("Game.java"), source);
    String path = folder + ":" + Served.classPath();
    String[] options = {"-proc:none", "-cp", path, "-d", "" + folder, "" + file};
    Served.need(
        ToolProvider.getSystemJavaCompiler().run(null, null, null, options) == 0, "a build");
    return new Served(rig, path, "Game", port, "-Xmx512m");
  }

  static Served.Reply buy(Served at, String token, String player, String order) {
    String body = "{'keys':[{'table':'gold','key':'%s'}],'argument':%s}".formatted(player, order);
    return at.call(token, "POST", "procedures/buy/1", Served.json(body));
  }

  public static void main(String[] args) {
    Served.run(
        () -> {
          Rig rig = new Rig(1, 1, 200).up();
          Served old = start(rig, 7480, GAME.formatted("", "1", ""));
          Served next =
              start(rig, 7481, GAME.formatted(", int count", "Math.max(1, order.count())", ", 1"));
          String shop = Served.token(rig, "shop run:buy:gold");
          String support = Served.token(rig, "support history:gold");
          Served.need(
              buy(next, shop, "ada", "{'item':'potion','count':3}").status() == 200, "a sale");
          Served.need(buy(old, shop, "bo", "{'item':'potion'}").status() == 200, "an old sale");

          Served asked = List.of(args).contains("control") ? next : old;
          String history = asked.call(support, "GET", "tables/gold/history/ada", null).body();
          Rig.say("history: " + history);
          boolean isCut = history.contains("\"argument\"") && !history.contains("\"count\":3");

          next.process.destroy();
          Rig.sleep(6000);
          Served.Reply later = buy(old, shop, "bo", "{'item':'potion'}");
          Rig.say(
              "another player's purchase at the old instance: "
                  + later.status()
                  + " "
                  + later.body());
          old.process.getOutputStream().write('\n');
          old.process.getOutputStream().flush();
          Rig.sleep(2000);
          Rig.say(Rig.sh("grep ^Java: " + old.log));
          Served.verdict(
              isCut || later.status() != 200,
              "a read of history was cut short, or stopped all purchases");
        });
  }
}
