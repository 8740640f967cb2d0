// A consumer has a backlog of one guild's payouts, 200 commits of 1,000 events, and takes 1 ms an
// event. Players in other parts emit one event every 100 ms. None of those is handled for as long
// as the guild's page lasts, here 200 s. With "control" the guild emits nothing.
// "released" runs the consumer on 0.10.0.
//
// Cause: a range's turn ended only with its page, which is bounded in entries and bytes but not in
// items.
import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.atomic.*;

public class BusyKeyKeepsTheTurn {
  static final Topic<Long> PAID = new Topic<>("paid", Codecs.int64());
  static final Command<Long, Long, Void> PAY =
      new Command<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, count) -> {
            for (long i = 0; i < count; i++) cell.emit(PAID, i);
            cell.set(count);
            return null;
          });

  public static void main(String[] args) throws Exception {
    if (List.of(args).contains("released")) {
      String classes = Rig.CP.split(":")[0] + ":" + System.getenv("JARS_0_10_0");
      String tmp = "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir");
      System.exit(
          new ProcessBuilder("java", tmp, "-cp", classes, "BusyKeyKeepsTheTurn")
              .inheritIO()
              .start()
              .waitFor());
    }
    Desk.run(
        args,
        desk -> {
          Table<Long> table = desk.member(PAY).start().table("k", Codecs.int64());
          for (int i = 0; i < 200; i++) table.apply("guild", PAY, desk.control ? 0L : 1000L);
          AtomicLong guild = new AtomicLong(), last = new AtomicLong(), longest = new AtomicLong();
          desk.member()
              .start()
              .events(PAID)
              .consume(
                  "billing",
                  events -> {
                    for (var event : events) {
                      if (event.key().equals("guild")) guild.incrementAndGet();
                      else
                        longest.accumulateAndGet(Rig.now() - last.getAndSet(Rig.now()), Math::max);
                    }
                    Thread.sleep(events.size());
                  });
          last.set(Rig.now());
          for (int i = 0; i < 250; i++, Rig.sleep(100)) table.apply("p" + i, PAY, 1L);
          long pause = Math.max(longest.get(), Rig.now() - last.get());
          Rig.say(
              "expected the other parts to be served; they waited "
                  + pause
                  + " ms, during "
                  + guild
                  + " of the guild's events");
          return pause > 10_000;
        });
  }
}
