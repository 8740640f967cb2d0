import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A hundred topics keep their events for 1 to 3 s. One key emits to each of them five times a
 * second, one consumer reads one topic, and there are 100 small writes a second. The load never
 * changes, but the shard's CPU and memory grow with the square of the time, and after a minute the
 * consumer gets nothing more, while its events leave the store. In the control the shard has more
 * to do: it also takes a value of 1 MiB each second. Then nothing grows.
 *
 * <p>Promise (P12): a history or feed may be kept for 1 s or more, old records leave by themselves,
 * and a consumer that keeps up lags by about 0.1 s.
 *
 * <p>Cause: for each period that it drops, 16 in a feed's time, ShardHistory.expire deletes a range
 * that always starts at the feed's first key. RocksDB splits N such nested ranges into N * N / 2
 * pieces, and does so again at the first read after each new one. Only a flush ends that, and a
 * quiet shard has none before 16 MiB of log have gathered (Snapshots.isDueAfter), or half an hour
 * has passed.
 */
public class ShortRetentionSlowsQuietShard {
  static final List<Topic<Long>> TOPICS = new ArrayList<>();
  static final Command<Long, Long, Void> TELL =
      new Command<>(
          "tell",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, n) -> {
            TOPICS.forEach(topic -> cell.emit(topic, n));
            return null;
          });

  public static void main(String[] args) {
    Strain.run(
        args,
        a -> {
          Rig rig = new Rig(1, 1, 300).up();
          Leasehold game = rig.member(TELL);
          for (int i = 0; i < 100; i++) {
            TOPICS.add(new Topic<>("chat-" + i, Codecs.int64()));
            game.events(TOPICS.get(i)).keepFor(Duration.ofSeconds(i == 0 ? 3 : 1));
          }
          var writes = new Strain.SmallWrites(game);
          Feed.Subscription reader = game.events(TOPICS.get(0)).consume("reader", events -> {});
          AsyncTable<Long> rooms = game.table("room", Codecs.int64()).async();
          AsyncTable<byte[]> saves = game.table("save", Codecs.bytes()).async();
          var clock = Executors.newSingleThreadScheduledExecutor();
          clock.scheduleAtFixedRate(
              () -> rooms.apply("a", TELL, 1L), 0, 200, TimeUnit.MILLISECONDS);
          if (a.contains("control"))
            clock.scheduleAtFixedRate(
                () -> saves.put("a", Rig.noise(1 << 20)), 0, 1, TimeUnit.SECONDS);
          int seconds = 0;
          for (Duration before = cpu(rig); seconds < 120; seconds += 10) {
            Rig.sleep(10_000);
            Rig.say(
                "shard: %d%% of a core, %d MB outside the heap; lag %d ms, %d gaps; %s"
                    .formatted(
                        cpu(rig).minus(before).toMillis() / 100,
                        rig.anonMb(1),
                        reader.lag().toMillis(),
                        game.stats().feedGaps(),
                        writes.lately()));
            before = cpu(rig);
          }
          long lag = reader.lag().toMillis();
          return new Strain.Verdict(
              writes.failed.get() > 0 || lag > 10_000,
              "the consumer keeps up, and no write fails",
              "after %d s, %s, and the lag is %d ms".formatted(seconds, writes, lag));
        });
  }

  static Duration cpu(Rig rig) {
    return rig.p[1].info().totalCpuDuration().orElseThrow();
  }
}
