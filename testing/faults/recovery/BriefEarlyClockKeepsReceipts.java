import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;

/**
 * The clocks of a shard's servers go back by a year for a few seconds, as from one wrong time
 * server, and an operator runs status on one of those machines. The clocks are corrected. From then
 * on the shard drops no receipt and no deleted key, for a year, while status says that all is well.
 * In the control nobody runs status meanwhile. With "old" the servers run 0.9.1, which is unharmed.
 *
 * <p>Promises: docs/internals/store.md, "What is removed"; an inspection command changes nothing.
 *
 * <p>Cause: to ShardTime.asked, clocks that are behind look like a horizon in the future, and any
 * look-up from such a clock, also that of status, sets the shard's time and horizon back by the
 * year. They then advance at only twice the real rate, even up to formerHorizonMillis.
 */
public class BriefEarlyClockKeepsReceipts {
  static final int[] SHARD = {7500, 7510, 7520};

  // The helper's "old" needs JARS_0_9_1.
  static ProcessBuilder onClock(Camp e, ProcessBuilder b) {
    return RetryAfterSetBackRunsTwice.onClock(e, b);
  }

  static long backupBytes(Camp e, String name) throws Exception {
    e.operate("backup", e.dir + "/" + name);
    return Files.size(e.dir.resolve(name));
  }

  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          RetryAfterSetBackRunsTwice.setClock(e, "+0");
          e.coordinators = Camp.at(7400);
          var init = e.cli("init", "--coordinators", e.coordinators, "--shard", Camp.at(SHARD));
          Camp.need(init.exit() == 0, "init");
          String file = Files.readString(e.config).replaceAll("(?m)^receipt-retention.*$", "");
          Files.writeString(e.config, file + "\nreceipt-retention=15s\n");
          e.start(7400);
          for (int port : SHARD) e.servers.put(port, onClock(e, e.server(port)).start());
          Camp.need(e.ready(7400) && e.ready(SHARD), "the cluster serves");
          Leasehold member = Leasehold.builder().coordinators(e.coordinators).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          gold.withTimeout(Duration.ofSeconds(20)).put("ada", 1L);
          Rig.sleep(25_000);

          RetryAfterSetBackRunsTwice.setClock(e, "-365d");
          Rig.sleep(3000);
          if (!e.control) onClock(e, e.command("status")).start().getInputStream().readAllBytes();
          RetryAfterSetBackRunsTwice.setClock(e, "+0");
          Rig.sleep(3000);

          for (int i = 0; i < 1000; i++)
            gold.apply("ada", Shop.ADD, 1L, RequestId.of("order-" + i, Instant.now()));
          long fresh = backupBytes(e, "fresh");
          Rig.sleep(45_000);
          long later = backupBytes(e, "later");
          Rig.say("status exits with " + e.cli("status").exit());
          return new Camp.Verdict(
              later > fresh / 2,
              "receipts are gone after three times the retention",
              "a backup of %d bytes, after %d when they were fresh".formatted(later, fresh));
        });
  }
}
