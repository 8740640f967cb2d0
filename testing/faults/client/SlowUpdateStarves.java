// No fault. One process deposits into a guild of 200 kB five times a second. Another makes an
// update of it whose code takes 400 ms, with a timeout of 10 s. Exits 1 if the update fails.
// With "control" the code takes 250 ms.
import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.atomic.*;

public class SlowUpdateStarves {
  static final Command<byte[], Long, Long> DEPOSIT =
      new Command<>(
          "deposit",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, gold) -> {
            byte[] guild = cell.get();
            guild[0] += gold;
            cell.set(guild);
            return gold;
          });

  public static void main(String[] a) throws Exception {
    if (List.of(a).contains("owner")) {
      Leasehold member = Service.join(DEPOSIT);
      Table<byte[]> guilds = member.table("guild", Codecs.bytes());
      guilds.put("g", new byte[200_000]);
      guilds.prefer("g");
      System.out.println("joined");
      for (; ; Rig.sleep(200)) guilds.apply("g", DEPOSIT, 1L);
    }
    Service.check(
        () -> {
          Service owner = new Service(SlowUpdateStarves.class, "owner");
          Table<byte[]> guilds =
              Service.join().table("guild", Codecs.bytes()).withTimeout(Duration.ofSeconds(10));
          long millis = List.of(a).contains("control") ? 250 : 400;
          AtomicInteger runs = new AtomicInteger();
          long began = Rig.now();
          String outcome =
              Service.outcome(
                  () ->
                      guilds.update(
                              "g",
                              guild -> {
                                runs.incrementAndGet();
                                Rig.sleep(millis);
                                return guild;
                              })
                          .length);
          Rig.say("after " + (Rig.now() - began) + " ms and " + runs + " runs: " + outcome);
          owner.process.destroyForcibly();
          return outcome.contains("Exception");
        });
  }
}
