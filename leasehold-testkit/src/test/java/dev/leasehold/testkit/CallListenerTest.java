package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CallListenerTest {
  private static final Command<Long, Long, Long> ECHO =
      new Command<>("echo", 1, Codecs.int64(), Codecs.int64(), (cell, number) -> number);
  private static final Transfer<Long, Long, Long, Long> PAY =
      new Transfer<>("pay", 1, Codecs.int64(), Codecs.int64(), (from, to, amount) -> amount);

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold member =
      cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  private final Table<Long> gold = member.table("gold", Codecs.int64());
  private final Table<Long> bank = member.table("bank", Codecs.int64());
  private final List<String> heard = new CopyOnWriteArrayList<>();

  @BeforeEach
  void listen() {
    member.onCall(
        (table, call, procedure, nanos, failure) ->
            heard.add((table + " " + call + " " + procedure).strip()));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void eachCallIsHeardOnceUnderItsMethodsName() {
    gold.getAll(List.of("x", "y"));
    gold.async().get("z").join();
    gold.put("a", 1L);
    gold.async().putIfAbsent("a", 1L).join();
    gold.failFast().compareAndSet("a", 1L, 2L);
    gold.update("a", old -> 3L);
    gold.apply("a", ECHO, 1L);
    member.transactAsync(PAY, bank.key("b"), gold.key("a"), 1L).join();
    member.outcomeOf(RequestId.parse("order@" + Instant.now()), gold.key("a"));
    gold.scan("", null, 1);
    gold.keys("", null, 1);
    gold.prefer("a");
    gold.owner("a");
    gold.release("a");
    gold.delete("a");
    gold.erase("a");

    assertThat(heard)
        .containsExactly(
            "gold get",
            "gold get",
            "gold get",
            "gold put",
            "gold putIfAbsent",
            "gold compareAndSet",
            "gold update",
            "gold apply echo",
            "bank transact pay",
            "gold outcomeOf",
            "gold scan",
            "gold keys",
            "gold prefer",
            "gold owner",
            "gold release",
            "gold delete",
            "gold erase");
  }

  @Test
  void readsFromTheHeapAndPutAllAreNotHeard() {
    gold.putAll(Map.of("a", 1L));
    gold.prefer("a");
    assertThat(heard).containsExactly("gold prefer");

    for (int i = 0; i < 100; i++) {
      gold.get("a");
    }

    assertThat(member.stats().localReads()).isPositive().isEqualTo(101 - heard.size());
  }

  @Test
  void aBlockingCallIsHeardOnItsOwnThread() {
    List<Thread> threads = new CopyOnWriteArrayList<>();
    member.onCall((table, call, procedure, nanos, failure) -> threads.add(Thread.currentThread()));

    gold.put("a", 1L);

    assertThat(threads).containsExactly(Thread.currentThread());
  }

  @Test
  void aListenerThatThrowsIsRemovedAndFailsNoCall() {
    AtomicInteger thrown = new AtomicInteger();
    member.onCall(
        (table, call, procedure, nanos, failure) -> {
          throw new AssertionError(thrown.incrementAndGet());
        });

    gold.put("a", 1L);
    gold.async().put("a", 2L).join();

    assertThat(thrown).hasValue(1);
    assertThat(heard).containsExactly("gold put", "gold put");
  }
}
