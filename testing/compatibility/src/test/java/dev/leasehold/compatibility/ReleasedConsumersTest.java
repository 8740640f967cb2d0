package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.Topic;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Releases;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A consumer passes between this build and a release while it is in the middle of a commit. */
@Timeout(300)
class ReleasedConsumersTest {
  private static final int COMMIT = 2000;

  /** It also runs on a release's jars. */
  static final class Billing {
    static final Topic<Long> SALES = new Topic<>("sales", Codecs.int64());

    private Billing() {}

    /** Consumes until the numbers so far are enough, and closes from within that call. */
    static List<Long> consume(Leasehold member, Predicate<List<Long>> enough) throws Exception {
      List<Long> got = new CopyOnWriteArrayList<>();
      CompletableFuture<Feed.Subscription> own = new CompletableFuture<>();
      CompletableFuture<Boolean> closing = new CompletableFuture<>();
      own.complete(
          member
              .events(SALES)
              .consume(
                  "billing",
                  events -> {
                    got.addAll(events.stream().map(Feed.Event::value).toList());
                    if (enough.test(got)) {
                      own.join().close();
                      closing.complete(true);
                    }
                  }));
      closing.get(2, TimeUnit.MINUTES);
      own.join().close();
      return got;
    }

    public static void main(String[] args) throws Exception {
      try (Leasehold member = Leasehold.builder().coordinators(args[0]).start()) {
        long last = Long.parseLong(args[1]);
        System.out.println("got " + consume(member, got -> got.contains(last)));
      }
    }
  }

  @Test
  void release0100RepeatsWhatWasFinishedBeyondTheCursorAndNothingIsSkipped() throws Exception {
    Path tests = Path.of(Billing.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String jars = tests + File.pathSeparator + Releases.classPath("0.10.0");
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member = cluster.member();
      sell(member, 0);
      assertThat(Billing.consume(member, got -> true)).isEqualTo(numbers(0, 500));

      List<String> arguments = List.of(cluster.coordinators(), String.valueOf(COMMIT - 1));
      assertThat(Commands.run(Commands.java(jars, List.of(), Billing.class, arguments)))
          .contains("got " + numbers(0, COMMIT));

      sell(member, COMMIT);
      assertThat(Billing.consume(member, got -> got.contains(2L * COMMIT - 1)))
          .isEqualTo(numbers(COMMIT, 2 * COMMIT));
    }
  }

  private static void sell(Leasehold member, long from) {
    Command<Long, Void, Void> sell =
        new Command<>(
            "sell",
            1,
            Codecs.none(),
            Codecs.none(),
            (shop, none) -> {
              numbers(from, from + COMMIT).forEach(number -> shop.emit(Billing.SALES, number));
              return null;
            });
    member.table("shop", Codecs.int64()).apply("north", sell, null);
  }

  private static List<Long> numbers(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
