import dev.leasehold.*;
import java.time.*;

/**
 * On PostgreSQL, each match has a topic of its own, and 20,000 have been played. Five more begin
 * each second, and each emits its first event. Those writes time out for seconds on end, and so do
 * writes to another table, by another instance. In the control those matches emit to topics that
 * exist.
 *
 * <p>Promise: "topics need no creating", no limit is stated for their number, and none can be
 * discarded.
 *
 * <p>Cause: every 5 s purge_history (history-removal.sql) makes 16 queries for each feed that there
 * has ever been, and holds advisory lock 6 meanwhile. A commit with a new topic needs that lock
 * (add_setting calls begin_format_4), and all commits of its batch wait with it.
 */
public class ManyTopicsStallPostgresWrites {
  static final int TOPICS = 20_000, AT_ONCE = 100;
  static final Command<Long, Long, Void> BEGIN = emitting("begin", 1);
  static final Command<Long, Long, Void> BEGIN_MANY = emitting("begin-many", AT_ONCE);

  static Command<Long, Long, Void> emitting(String name, int topics) {
    return new Command<>(
        name,
        1,
        Codecs.int64(),
        Codecs.none(),
        (match, first) -> {
          for (long n = first; n < first + topics; n++)
            match.emit(new Topic<>("match-" + n, Codecs.int64()), n);
          match.set(first);
          return null;
        });
  }

  public static void main(String[] args) {
    Strain.run(
        args,
        a -> {
          PgSite site = new PgSite(Rig.CP, 1);
          site.createPostgres(0);
          site.startGateway(0, PgSite.url("postgres", 0));
          Table<Long> matches = PgSite.member(BEGIN, BEGIN_MANY).table("match", Codecs.int64());
          for (long n = 0; n < TOPICS; n += AT_ONCE)
            matches.withTimeout(Duration.ofSeconds(60)).apply("m" + n, BEGIN_MANY, n);
          var writes = new Strain.SmallWrites(PgSite.member());
          long first = a.contains("control") ? 0 : TOPICS;
          var begun =
              Rig.pump(
                  150,
                  150,
                  60,
                  i -> {
                    Rig.sleep(200);
                    return matches.async().apply("new-" + i, BEGIN, first + i);
                  });
          Rig.say("first events: " + begun + "\nthe other instance: " + writes.lately());
          Rig.say(site.log("gateway0"));
          return new Strain.Verdict(
              begun.ok() < 150 || writes.failed.get() > 0,
              "no write fails",
              "%d of 150 first events failed; %s".formatted(150 - begun.ok(), writes));
        });
  }
}
