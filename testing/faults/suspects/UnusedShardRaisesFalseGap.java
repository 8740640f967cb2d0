// A cluster has three shards, and no key has been used on one. A consumer handles 10 events at
// once,
// and they age out after the default week: all processes' clocks go forward together, a day at a
// time.
// Two shards are then removed. The consumer has had every event, and is told that it has missed
// some.
// With "control", one key is first put on each shard.
//
// Promise: docs/feed.md: missed() is a false alarm only for a consumer that is further behind than
// the
// feed's time.
// Cause: FeedSearch marks a cursor as quiet only on a shard that is used. An unused one's stays at
// serial 1, which after the move lies before all that the other shard has dropped.
import dev.leasehold.store.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.*;

public class UnusedShardRaisesFalseGap {
  static final String GAME =
      """
      public class Game {
        static final Topic<Long> PURCHASES = new Topic<>("purchases", Codecs.int64());
        static final Command<Long, Void, Void> BUY =
            new Command<>("buy", 1, Codecs.none(), Codecs.none(), (bag, none) -> {
              bag.set(bag.get() == null ? 1 : bag.get() + 1);
              bag.emit(PURCHASES, bag.get());
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BUY);
          Table<Long> bags = member.table("bag", Codecs.int64());
          Set<Long> billed = ConcurrentHashMap.newKeySet();
          AtomicInteger gaps = new AtomicInteger();
          var billing = member.events(PURCHASES).consume("billing", new Feed.Handler<>() {
            public void handle(List<Feed.Event<Long>> events) {
              events.forEach(event -> billed.add(event.value()));
            }
            public void missed(Instant since) { gaps.incrementAndGet(); }
          });
          Edition.serve(member, words -> switch (words[0]) {
            case "use" -> bags.putIfAbsent(words[1], 0L);
            case "buy" -> {
              for (int i = 0; i < 10; i++) bags.apply(words[1], BUY, null);
              yield bags.get(words[1]);
            }
            case "kept" -> {
              List<Object> kept = new ArrayList<>();
              member.events(PURCHASES).forEach(kept::add);
              yield !kept.isEmpty();
            }
            case "billed" -> billed.size() == Integer.parseInt(words[1]);
            case "lags" -> !member.isReady() || billing.lag().toSeconds() > 0;
            default -> gaps.get();
          });
        }
      }
      """;

  static final String CLOCKS =
      """
      #define _GNU_SOURCE
      #include <dlfcn.h>
      #include <fcntl.h>
      #include <pthread.h>
      #include <stdlib.h>
      #include <sys/mman.h>
      #include <time.h>

      static volatile char none, *days = &none;
      static int (*read_clock)(clockid_t, struct timespec *);
      static int (*wait_until)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

      __attribute__((constructor)) static void load(void) {
        read_clock = dlsym(RTLD_NEXT, "clock_gettime");
        wait_until = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
        days = mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("DAYS"), O_RDONLY), 0);
      }

      int clock_gettime(clockid_t clock, struct timespec *time) {
        int status = read_clock(clock, time);
        if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) time->tv_sec += *days * 86400L;
        return status;
      }

      int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *t) {
        struct timespec real = {t->tv_sec - *days * 86400L, t->tv_nsec};
        return wait_until(c, m, &real);
      }
      """;

  static String key(String prefix, Predicate<Key> wanted) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> prefix + i)
        .filter(name -> wanted.test(new Key("bag", name)))
        .findFirst()
        .orElseThrow();
  }

  static boolean showsBug(boolean control) throws Exception {
    Rig rig = new Rig(1, 3, 300);
    try (var files = Files.list(rig.dir)) {
      for (Path file : files.toList()) Files.delete(file);
    }
    String shards =
        "--shard " + Rig.addr(1) + " --shard " + Rig.addr(2) + " --shard " + Rig.addr(3);
    rig.cli(("init --coordinators " + Rig.addr(0) + " " + shards).split(" "));
    Path days = Files.write(rig.dir.resolve("days"), new byte[1]);
    Path clocks = Files.writeString(rig.dir.resolve("clocks.c"), CLOCKS);
    Edition.need(Rig.sh("gcc -shared -fPIC -o " + clocks + ".so " + clocks).isEmpty(), "gcc");
    rig.env.putAll(Map.of("LD_PRELOAD", clocks + ".so", "DAYS", days.toString()));
    rig.up();
    Edition build = new Edition(GAME);
    build.environment.putAll(rig.env);
    var game = build.start("game");
    String place = rig.cli("keys", "leasehold.consumers");
    Edition.need(place.contains("billing") && place.lines().count() == 1, "a place: " + place);
    // Shard 1 shares the feed's part 5 with shard 0, and part 10 with shard 2.
    int part = new Key("leasehold.consumers", place).slot(3) == 2 ? 5 : 10;
    String buyer = key("p", key -> key.slot(3) == 1 && Feeds.partOf(key.position()) == part);
    if (control)
      for (int shard : List.of(0, 1, 2))
        game.require("use " + key("u", key -> key.slot(3) == shard), "true");
    game.require("buy " + buyer, "10");
    Edition.need(game.askWhile("billed 10", "ok false", 5).equals("ok true"), "10 events");
    for (byte day = 1; day <= 10; day++) {
      Files.write(days, new byte[] {day}, StandardOpenOption.WRITE);
      Rig.sleep(2000);
      Edition.need(game.askWhile("lags", "ok true", 20).equals("ok false"), "it to keep up");
    }
    Edition.need(game.askWhile("kept", "ok true", 20).equals("ok false"), "them to age out");
    game.require("gaps", "0");
    String removed = rig.cli("remove-shard", "0", "2");
    Edition.need(removed.contains("Done"), "the removal: " + removed);
    game.require("buy " + buyer, "20");
    Edition.need(game.askWhile("billed 20", "ok false", 10).equals("ok true"), "20 events");
    String gaps = game.askWhile("gaps", "ok 0", 3).substring(3);
    return Edition.verdict(!gaps.equals("0"), "no missed() with 20 of 20 events handled", gaps);
  }

  public static void main(String[] args) {
    int code = 2;
    try {
      code = showsBug(List.of(args).contains("control")) ? 1 : 0;
    } catch (Throwable e) {
      e.printStackTrace();
    }
    System.exit(code);
  }
}
