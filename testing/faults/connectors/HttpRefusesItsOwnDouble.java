import dev.leasehold.*;
import java.util.*;

/**
 * An idle game keeps its coins in a double. A client reads a value and sends the very same number
 * back, in the shortest digits, as JavaScript, C#, Go and Python print it. A member on Java 17
 * answers 400, so that client can never write that player. It tests "A value or an argument passes
 * the same checks as in Java" (http.md). The control has numbers below 2^53.
 */
public class HttpRefusesItsOwnDouble {
  record Idler(double coins) {}

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("idler", Codecs.json(Idler.class));
      Served.listen(member, args[2]);
      Thread.sleep(Long.MAX_VALUE);
    }
    Served.run(
        () -> {
          double unit = args.length == 1 ? 1e12 : 1e18;
          Rig rig = new Rig(1, 1, 200).up();
          Served served = new Served(rig, HttpRefusesItsOwnDouble.class, 7480, "-Xmx512m");
          String token = Served.token(rig, "site read:idler write:idler");
          Table<Idler> idlers = rig.member().table("idler", Codecs.json(Idler.class));
          Random random = new Random(1);
          int refused = 0;
          for (int i = 0; i < 100; i++) {
            idlers.put("ada", new Idler(unit * (0.1 + random.nextDouble())));
            String read = served.call(token, "GET", "tables/idler/keys/ada", null).body();
            String back = Rig.sh("node -p 'JSON.stringify(" + read + ")'");
            Served.need(back.startsWith("{"), "Node runs: " + back);
            Served.Reply put = served.call(token, "PUT", "tables/idler/keys/ada", back);
            if (put.status() != 204 && refused++ == 0)
              Rig.say(read + " sent as " + back + ": " + put);
          }
          Rig.say(refused + " of 100 values could not be written back");
          Served.verdict(refused > 0, "a number that HTTP has shown is refused");
        });
  }
}
