import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;

/**
 * The clocks of a shard's three servers and of a game's instance are 55 s ahead, as from one wrong
 * time server. A deposit is applied under the caller's id. The retention, 20 s here, passes, and
 * the clocks are corrected. The game goes on writing, and retries the deposit for as long as its
 * outcome is unknown. Some 3 s before the clocks reach the id's date, the deposit runs again. In
 * the control the clocks are not corrected. With "old" everything runs 0.9.1, and it runs once.
 *
 * <p>Promises: P6, R4, and R7: a wrong clock can make writes unknown, but never run one twice.
 *
 * <p>Cause: SetBack puts the horizon before receipts that were dropped. ShardTime.findReceipt
 * guards them only while their date is more than SKEW_MILLIS ahead of the clocks.
 */
public class RetryAfterSetBackRunsTwice {
  static final int[] SHARD = {7500, 7510, 7520};

  public static class Game {
    static final Command<Long, Long, Long> ADD =
        new Command<>(
            "add",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (cell, gold) -> {
              cell.set((cell.get() == null ? 0 : cell.get()) + gold);
              return cell.get();
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(ADD).start();
      Table<Long> gold = member.table("gold", Codecs.int64());
      Map<String, RequestId> ids = new HashMap<>();
      Camp.serve(
          member,
          w ->
              switch (w[0]) {
                case "get" -> gold.get("ada");
                case "other" ->
                    gold.apply("bo", ADD, 1L, RequestId.of("o" + System.nanoTime(), Instant.now()));
                default ->
                    gold.apply(
                        "ada",
                        ADD,
                        100L,
                        ids.computeIfAbsent(w[1], name -> RequestId.of(name, Instant.now())));
              });
    }
  }

  static void setClock(Camp e, String offset) throws Exception {
    Files.move(
        Files.writeString(e.dir.resolve("next-clock"), offset),
        e.dir.resolve("clock"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  static ProcessBuilder onClock(Camp e, ProcessBuilder b) {
    if (e.args.contains("old")) {
      String old = Camp.CP.split(":")[0] + ":" + System.getenv("JARS_0_9_1");
      b.command().replaceAll(word -> word.equals(Camp.CP) ? old : word);
    }
    b.environment()
        .putAll(
            Map.of(
                "LD_PRELOAD", Rig.sh("ls /usr/lib/*/faketime/libfaketimeMT.so.1"),
                "FAKETIME_TIMESTAMP_FILE", e.dir + "/clock",
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "FAKETIME_DISABLE_SHM", "1"));
    return b;
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          setClock(e, "+55");
          e.coordinators = Camp.at(7400);
          var init = e.cli("init", "--coordinators", e.coordinators, "--shard", Camp.at(SHARD));
          Camp.need(init.exit() == 0, "init");
          String file = Files.readString(e.config).replaceAll("(?m)^receipt-retention.*$", "");
          Files.writeString(e.config, file + "\nreceipt-retention=20s\n");
          for (int port : new int[] {7400, 7500, 7510, 7520})
            e.servers.put(port, onClock(e, e.server(port)).start());
          Camp.need(e.ready(7400) && e.ready(SHARD), "the cluster serves");
          var game =
              e.new Instance("game", onClock(e, Camp.java(Game.class.getName(), e.coordinators)))
                  .joined();
          game.must("other");
          game.must("deposit order-1");
          long end = Rig.now() + 65_000;
          Rig.sleep(27_000);
          game.show("deposit order-1");
          if (!e.control) setClock(e, "+0");
          String said = "!", before = "";
          for (; said.startsWith("!") && Rig.now() < end; Rig.sleep(1000)) {
            String other = game.call("other").split(":")[0].replaceAll("\\d+", "applied");
            said = game.call("deposit order-1").split(":")[0];
            String now = "new requests: " + other + "; the retry: " + said;
            if (!now.equals(before)) Rig.say(before = now);
          }
          String gold = game.must("get");
          return new Camp.Verdict(!gold.equals("100"), "100 gold after one deposit", gold);
        });
  }
}
