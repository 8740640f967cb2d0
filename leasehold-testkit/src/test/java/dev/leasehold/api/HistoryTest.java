package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static dev.leasehold.api.Game.DEPOSIT;
import static dev.leasehold.api.Game.PAY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.History;
import dev.leasehold.History.ArgumentStatus;
import dev.leasehold.History.Entry;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Topic;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.api.Game.Inventory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryTest extends ClusterTest {
  private static final Duration MONTH = Duration.ofDays(30);

  private final History<Long> history = a.banks().history();

  /** Returns all of a key's writes, the oldest first. */
  private static <V> List<Entry<V>> writes(Table<V> table, String key) {
    List<Entry<V>> all = new ArrayList<>();
    History.Id next = null;
    do {
      History.Listing<V> page = table.history().list(key, next, 70);
      all.addAll(page.entries());
      next = page.next();
    } while (next != null);
    Collections.reverse(all);
    return all;
  }

  private List<String> story(String key) {
    return writes(b.banks(), key).stream().map(HistoryTest::tell).toList();
  }

  private static String tell(Entry<Long> entry) {
    String call = entry.kind().toString();
    if (entry.kind() == History.Kind.PROCEDURE) {
      Object argument =
          entry.argument() == null
              ? entry.argumentStatus()
              : Codecs.int64().decode(entry.argument());
      call = entry.procedure() + "(" + argument + ")" + entry.partners();
    }
    return call + " " + entry.before().value() + ">" + entry.after().value();
  }

  @Test
  void theStepsOfARestoreShareOneTimeout() {
    history.keepFor(MONTH);
    a.banks().put("ada", 1L);
    a.banks().put("ada", 2L);
    History.Listing<Long> seen = history.list("ada", null, 1);
    History<Long> hurried = a.banks().withTimeout(Duration.ofSeconds(1)).history();
    a.leasehold()
        .onCall(
            (table, call, procedure, nanos, failure) ->
                new CompletableFuture<>().completeOnTimeout(0, 600, TimeUnit.MILLISECONDS).join());
    RequestId id = RequestId.of("mend", Instant.now());

    assertThatThrownBy(
            () ->
                hurried.restoreOneSided("ada", seen.entries().get(0).before(), seen.version(), id))
        .isInstanceOf(NotAppliedException.class);
    assertThat(b.banks().get("ada")).isEqualTo(2);
  }

  /** A table of bytes may have an entry, so a restore looks for that, and then for its copies. */
  @Test
  void theReadsOfATablesEntryShareARestoresTimeout() {
    Table<byte[]> maps = a.leasehold().table("maps", Codecs.bytes());
    maps.history().keepFor(MONTH);
    maps.put("cave", new byte[] {1});
    maps.put("cave", new byte[] {2});
    History.Listing<byte[]> seen = maps.history().list("cave", null, 1);
    History<byte[]> hurried = maps.withTimeout(Duration.ofSeconds(1)).history();
    Thread restorer = Thread.currentThread();
    AtomicInteger reads = new AtomicInteger();
    a.leasehold()
        .onCall(
            (table, call, procedure, nanos, failure) -> {
              if (table.equals("leasehold.schemas") && Thread.currentThread().equals(restorer)) {
                reads.incrementAndGet();
                new CompletableFuture<>().completeOnTimeout(0, 1, TimeUnit.SECONDS).join();
              }
            });

    assertThatThrownBy(
            () ->
                hurried.restoreOneSided(
                    "cave", seen.entries().get(0).before(), seen.version(), null))
        .isInstanceOf(NotAppliedException.class);
    assertThat(reads).as("no read begins once the time is over").hasValueLessThan(2);
    assertThat(maps.get("cave")).containsExactly(2);
  }

  @Test
  void everyKindOfAppliedWriteIsRecordedAndNoOther() {
    history.keepFor(MONTH);
    a.banks().prefer("own");
    b.banks().prefer("other");
    for (String key : List.of("own", "other", "unowned")) {
      Table<Long> banks = a.banks();
      RequestId order = RequestId.of("order-9", Instant.now());
      banks.put(key, 1L);
      banks.putIfAbsent(key, 50L);
      banks.compareAndSet(key, 1L, 2L);
      banks.update(key, gold -> gold + 1);
      banks.apply(key, ADD, 4L, order);
      b.banks().apply(key, ADD, 4L, order);
      assertThatThrownBy(() -> banks.apply(key, ADD, -99L)).isInstanceOf(RefusedException.class);
      banks.apply(key, ADD, 0L);
      banks.update(key, gold -> null);
      banks.putAll(Map.of(key, 8L));
      banks.delete(key);
      assertThat(story(key))
          .containsExactly(
              "PUT null>1",
              "COMPARE_AND_SET 1>2",
              "UPDATE 2>3",
              "add(4)[] 3>7",
              "add(0)[] 7>7",
              "UPDATE 7>null",
              "PUT null>8",
              "DELETE 8>null");
      assertThat(writes(banks, key).get(3).request()).contains(order);
    }
    assertThat(a.leasehold().stats().historyRecords() + b.leasehold().stats().historyRecords())
        .isEqualTo(24);
  }

  @Test
  void theLibrarysIdFromARecordIsAppliedAndDoesNotRunAgain() {
    history.keepFor(MONTH);
    a.banks().prefer("ada");
    a.banks().apply("ada", ADD, 100L);
    a.banks().apply("ada", ADD, 1L);
    RequestId shown = writes(a.banks(), "ada").get(0).request().orElseThrow();

    for (RequestId id : List.of(shown, RequestId.parse(shown.toString()))) {
      assertThat(b.leasehold().outcomeOf(id, b.banks().key("ada")))
          .isEqualTo(RequestOutcome.APPLIED);
      assertThatThrownBy(() -> b.banks().apply("ada", ADD, 100L, id))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(a.banks().get("ada")).isEqualTo(101);
  }

  @Test
  void theLibrarysIdFromARecordRunsOnceOnAnotherKey() {
    history.keepFor(MONTH);
    a.banks().apply("ada", ADD, 100L);
    RequestId shown = writes(a.banks(), "ada").get(0).request().orElseThrow();
    assertThat(b.leasehold().outcomeOf(shown, b.banks().key("guild")))
        .isEqualTo(RequestOutcome.UNKNOWN);

    b.banks().apply("guild", ADD, 10L, shown);
    b.banks().apply("guild", ADD, 1L);
    a.banks().apply("guild", ADD, 10L, RequestId.parse(shown.toString()));

    assertThat(a.banks().get("guild")).isEqualTo(11);
    assertThat(b.leasehold().outcomeOf(shown, b.banks().key("guild")))
        .isEqualTo(RequestOutcome.APPLIED);
  }

  @Test
  void theIdOfAnUnknownOutcomeStillRunsAndEqualsItsRecords() {
    history.keepFor(MONTH);
    RequestId unknown = new RequestId("", 99, 1, System.currentTimeMillis());
    assertThat(a.leasehold().outcomeOf(unknown, a.banks().key("ada")))
        .isEqualTo(RequestOutcome.NOT_SO_FAR);

    a.banks().apply("ada", ADD, 100L, unknown);

    assertThat(writes(a.banks(), "ada").get(0).request().orElseThrow())
        .isEqualTo(unknown)
        .hasSameHashCodeAs(unknown);
  }

  @Test
  void proceduresThatTheOwnerLacksAreNamedToo() {
    history.keepFor(MONTH);
    b.banks().prefer("ada");
    b.banks().prefer("bo");
    Command<Long, Long, Void> gift =
        new Command<>(
            "gift",
            3,
            Codecs.int64(),
            Codecs.none(),
            (bank, amount) -> {
              bank.set(amount);
              return null;
            });
    Transfer<Long, Long, Long, Void> namesake =
        new Transfer<>(
            "pay",
            1,
            Codecs.int64(),
            Codecs.none(),
            (from, to, amount) -> {
              to.set(amount);
              return null;
            });
    a.banks().apply("ada", gift, 5L);
    a.leasehold().transact(namesake, a.banks().key("ada"), a.banks().key("bo"), 2L);
    assertThat(story("ada")).containsExactly("gift(5)[] null>5", "pay(2)[bank/bo] 5>5");
    assertThat(writes(a.banks(), "ada").get(0).procedureVersion()).isEqualTo(3);
  }

  @Test
  void aTransferLeadsFromKeyToKey() {
    history.keepFor(MONTH);
    a.banks().put("ada", 10L);
    b.banks().prefer("bo");
    a.leasehold().transact(PAY, a.banks().key("ada"), a.banks().key("bo"), 7L);
    assertThat(story("ada")).endsWith("pay(7)[bank/bo] 10>3");
    assertThat(story("bo")).containsExactly("pay(7)[bank/ada] null>7");
    assertThat(writes(a.banks(), "bo").get(0).partners().get(0).version())
        .isEqualTo(writes(a.banks(), "ada").get(1).id().version());
  }

  @Test
  void writesThatShareACommitEachHaveARecord() {
    history.keepFor(MONTH);
    Stream.generate(() -> a.banks().async().apply("hot", ADD, 1L))
        .limit(900)
        .toList()
        .forEach(CompletableFuture::join);
    List<Entry<Long>> writes = writes(b.banks(), "hot");
    assertThat(writes.stream().map(entry -> entry.after().value()))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 900).boxed().toList());
    assertThat(writes).anyMatch(entry -> entry.id().index() > 0);
    assertThat(history.entry("hot", writes.get(123).id()).orElseThrow().after().value())
        .isEqualTo(124);
    assertThat(history.entry("hot", new History.Id(5000, 0))).isEmpty();
  }

  @Test
  void turningItOnUnderLoadFailsNoWriteAndMissesNone() {
    a.banks().put("mint", 1_000_000_000L);
    a.banks().put("hot", 0L);
    AtomicBoolean stop = new AtomicBoolean();
    List<CompletableFuture<Long>> payers = new ArrayList<>();
    for (Game game : List.of(a, a, b, b)) {
      payers.add(
          CompletableFuture.supplyAsync(
              () -> {
                long paid = 0;
                for (int left = 50; left > 0; left -= stop.get() ? 1 : 0, paid++) {
                  game.leasehold()
                      .transact(PAY, game.banks().key("mint"), game.banks().key("hot"), 1L);
                }
                return paid;
              },
              task -> new Thread(task).start()));
    }
    while (a.banks().get("hot") < 100) {
      assertThat(payers).noneMatch(CompletableFuture::isDone);
    }
    history.keepFor(MONTH);
    long atStart = a.banks().get("hot");
    stop.set(true);
    long total = payers.stream().mapToLong(CompletableFuture::join).sum();
    List<Long> values = writes(a.banks(), "hot").stream().map(e -> e.after().value()).toList();
    assertThat(values.get(0)).isLessThanOrEqualTo(atStart + 1);
    assertThat(values).isEqualTo(LongStream.rangeClosed(values.get(0), total).boxed().toList());
  }

  @Test
  void theValueAtATimeHeedsItsTimeToLive() {
    a.banks().put("ada", 1L);
    history.keepFor(MONTH);
    Instant start = history.list("ada", null, 1).since();
    cluster.advanceTime(Duration.ofHours(2));
    a.banks().expiringAfter(Duration.ofHours(2)).put("ada", 2L);
    cluster.advanceTime(Duration.ofHours(4));
    assertThat(a.banks().get("ada")).isNull();
    assertThat(story("ada")).containsExactly("PUT 1>2", "EXPIRE 2>null");
    assertThat(history.at("ada", start.plus(Duration.ofHours(1))).value()).isEqualTo(1);
    History.State<Long> brief = history.at("ada", start.plus(Duration.ofHours(3)));
    assertThat(brief.value()).isEqualTo(2);
    assertThat(history.at("ada", start.plus(Duration.ofHours(5))).value()).isNull();
    assertThatThrownBy(() -> history.at("ada", start.minusSeconds(1)))
        .hasMessageContaining("reaches back to " + start);
    assertThatThrownBy(() -> history.restore("ada", brief, 0, null))
        .hasMessageContaining("time to live has run out");
  }

  @Test
  void aRestoreIsRecordedRunsOnceAndNeedsTheKeyAsItWasShown() {
    history.keepFor(MONTH);
    b.banks().prefer("ada");
    b.banks().put("ada", 10L);
    b.banks().put("ada", 0L);
    History.Listing<Long> shown = history.list("ada", null, 10);
    Entry<Long> theft = shown.entries().get(0);
    assertThat(theft.before().precedes(theft.id())).isTrue();
    assertThat(theft.after().precedes(theft.id())).isFalse();
    b.banks().apply("ada", ADD, 1L);
    b.banks().apply("ada", ADD, -1L);
    assertThat(history.restore("ada", theft.before(), shown.version(), null)).isFalse();
    assertThatThrownBy(() -> history.restore("bo", theft.before(), 0, null))
        .hasMessageContaining("is not from the history of bank/bo");

    long version = history.list("ada", null, 1).version();
    RequestId ticket = RequestId.of("ticket-4", Instant.now());
    assertThat(history.restore("ada", theft.before(), version, ticket)).isTrue();
    b.banks().apply("ada", ADD, 1L);
    assertThat(history.restore("ada", theft.before(), version, ticket)).isTrue();
    assertThat(story("ada")).endsWith("add(-1)[] 1>0", "RESTORE 0>10", "add(1)[] 10>11");
    assertThat(writes(a.banks(), "ada").get(4).argument())
        .asString(UTF_8)
        .isEqualTo("before " + theft.id());
  }

  private static Command<Long, Void, Void> paying(String name, Consumer<Cell<Long>> effect) {
    return new Command<>(
        name,
        1,
        Codecs.none(),
        Codecs.none(),
        (bank, none) -> {
          bank.set(bank.get() - 60);
          effect.accept(bank);
          return null;
        });
  }

  private boolean undoLastWrite(String key) {
    History.Listing<Long> shown = history.list(key, null, 1);
    return history.restore(key, shown.entries().get(0).before(), shown.version(), null);
  }

  @Test
  void aRestoreUndoesNeitherSideOfASendUnasked() {
    history.keepFor(MONTH);
    a.banks().putAll(Map.of("ada", 100L, "bo", 0L));
    a.banks().apply("ada", paying("gift", bank -> bank.send("bank", "bo", ADD, 60L)), null);
    cluster.awaitTimers();

    assertThatThrownBy(() -> undoLastWrite("ada"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("'gift' sent or received");
    assertThatThrownBy(() -> undoLastWrite("bo")).hasMessageContaining("'add' sent or received");
    assertThat(a.banks().getAll(List.of("ada", "bo"))).isEqualTo(Map.of("ada", 40L, "bo", 60L));

    History.Listing<Long> shown = history.list("ada", null, 1);
    assertThat(shown.entries().get(0).partners()).isEmpty();
    assertThat(
            history.restoreOneSided("ada", shown.entries().get(0).before(), shown.version(), null))
        .isTrue();
    assertThat(a.banks().get("ada")).isEqualTo(100);
  }

  @Test
  void aRestoreLeavesNoTimerOrPartnerBehindUnasked() {
    history.keepFor(MONTH);
    a.banks().put("ada", 1000L);

    a.banks()
        .apply(
            "ada",
            paying("craft", bank -> bank.schedule("done", bank.now().plus(MONTH), ADD, 70L)),
            null);
    assertThatThrownBy(() -> undoLastWrite("ada")).hasMessageContaining("'craft'");
    a.banks().apply("ada", paying("stop", bank -> bank.cancel("done")), null);
    assertThatThrownBy(() -> undoLastWrite("ada")).hasMessageContaining("'stop'");
    a.leasehold().transact(PAY, a.banks().key("ada"), a.banks().key("bo"), 1L);
    assertThatThrownBy(() -> undoLastWrite("ada"))
        .hasMessageContaining("transactions with bank/bo");

    a.banks().apply("ada", paying("waste", bank -> {}), null);
    assertThat(undoLastWrite("ada")).isTrue();
  }

  @Test
  void aRestorePassesAnyNumberOfPlainCommandsButNoWriteThatTheHistoryLacks() {
    history.keepFor(MONTH);
    a.banks().put("ada", 1L);
    History.State<Long> first = history.list("ada", null, 1).entries().get(0).after();
    for (int i = 0; i < 70; i++) {
      a.banks().apply("ada", ADD, 1L);
    }
    assertThat(history.restore("ada", first, history.list("ada", null, 1).version(), null))
        .isTrue();

    history.discard();
    a.banks().put("ada", 2L);
    history.keepFor(MONTH);
    long version = history.list("ada", null, 1).version();
    assertThatThrownBy(() -> history.restore("ada", first, version, null))
        .hasMessageContaining("writes that the history does not hold");
  }

  @Test
  void noRecordOfATimerPassesForAPlainCommandByItsPlace() {
    history.keepFor(MONTH);
    a.banks().put("ada", 10_000L);
    var craft = paying("craft", bank -> bank.schedule("done", bank.now().plus(MONTH), ADD, 70L));
    for (int i = 0; i < 70; i++) {
      a.banks().apply("ada", craft, null);
      assertThatThrownBy(() -> undoLastWrite("ada")).hasMessageContaining("'craft'");
    }
  }

  @Test
  void theRetryOfARestoreHasItsOutcomeOnceTheHistoryIsGone() {
    history.keepFor(MONTH);
    a.banks().put("ada", 100L);
    a.banks().put("ada", 0L);
    History.Listing<Long> shown = history.list("ada", null, 1);
    History.State<Long> target = shown.entries().get(0).before();
    RequestId id = RequestId.of("ticket-4", Instant.now());
    assertThat(history.restore("ada", target, shown.version(), id)).isTrue();
    long newest = history.list("ada", null, 1).version();
    history.discard();

    assertThat(history.restore("ada", target, shown.version(), id)).isTrue();
    assertThat(history.restore("ada", target, newest, id)).isTrue();
  }

  @Test
  void thePastShowsAValueAsExpiredOnlyOnceItIsRemoved() {
    history.keepFor(MONTH);
    // With it goes the table's sweeper.
    try (Leasehold writer = cluster.member(member -> {})) {
      Game.of(writer).banks().expiringAfter(Duration.ofHours(1)).put("ada", 2L);
    }
    cluster.advanceTime(Duration.ofHours(2));

    assertThat(history.at("ada", Instant.now().plus(Duration.ofHours(2))).value()).isNull();

    assertThat(story("ada")).endsWith("EXPIRE 2>null");
  }

  @Test
  void anErasureLeavesAMarkAndTakesItsArgumentsFromPartners() {
    history.keepFor(MONTH);
    a.banks().putAll(Map.of("ada", 10L, "bo", 10L));
    a.inventories().put("ada", new Inventory(10, List.of()));
    TableKey<Long> guild = a.banks().key("guild");
    a.leasehold().transact(PAY, a.banks().key("ada"), guild, 1L);
    a.leasehold().transact(PAY, a.banks().key("bo"), guild, 2L);
    a.leasehold().transact(DEPOSIT, a.inventories().key("ada"), guild, 4L);
    Instant before = writes(a.banks(), "ada").get(1).time();
    cluster.advanceTime(Duration.ofMinutes(1));
    RequestId demand = RequestId.of("forget-ada", Instant.now());
    b.banks().erase("ada", demand);
    // This table keeps no history of its own.
    b.inventories().erase("ada");
    a.leasehold().transact(PAY, guild, a.banks().key("ada"), 3L);
    a.banks().erase("ada", demand);
    assertThat(story("ada")).containsExactly("ERASE null>null", "pay(3)[bank/guild] null>3");
    assertThat(story("guild"))
        .containsExactly(
            "pay(ERASED)[bank/ada] null>1",
            "pay(2)[bank/bo] 1>3",
            "deposit(ERASED)[inventory/ada] 3>7",
            "pay(3)[bank/ada] 7>4");
    assertThatThrownBy(() -> history.at("ada", before)).hasMessageContaining("was erased at");
  }

  @Test
  void theRetryOfAnErasureThatAnotherHasFollowedLeavesLaterArguments() {
    history.keepFor(MONTH);
    a.banks().put("guild", 10L);
    a.banks().put("ada", 1L);
    // The library's own id, as a call that ended as unknown gives it to its caller.
    RequestId first = new RequestId("", 99, 1, System.currentTimeMillis());
    a.banks().erase("ada", first);
    a.leasehold().transact(PAY, a.banks().key("guild"), a.banks().key("ada"), 2L);
    a.banks().erase("ada");
    a.leasehold().transact(PAY, a.banks().key("guild"), a.banks().key("ada"), 3L);
    a.banks().erase("ada", first);
    assertThat(story("guild")).endsWith("pay(ERASED)[bank/ada] 10>8", "pay(3)[bank/ada] 8>5");
  }

  @Test
  void aTransferJustAfterAnErasureKeepsItsArgument() {
    history.keepFor(MONTH);
    for (int round = 0; round < 20; round++) {
      TableKey<Long> ada = a.banks().key("ada" + round);
      TableKey<Long> bo = a.banks().key("bo" + round);
      a.banks().prefer(ada.key());
      a.banks().prefer(bo.key());
      CompletableFuture.allOf(
              a.banks().async().put(ada.key(), 1L),
              a.banks().async().erase(ada.key()),
              a.leasehold().transactAsync(PAY, ada, bo, 0L))
          .join();
      assertThat(story(bo.key())).containsExactly("pay(0)[bank/" + ada.key() + "] null>0");
    }
  }

  @Test
  void theRetryOfARestoreGetsItsFirstOutcomeAfterTheValueHasExpired() {
    history.keepFor(MONTH);
    a.banks().expiringAfter(Duration.ofHours(1)).put("ada", 2L);
    History.Listing<Long> shown = history.list("ada", null, 1);
    History.State<Long> brief = shown.entries().get(0).after();
    RequestId ticket = RequestId.of("ticket-5", Instant.now());
    assertThat(history.restore("ada", brief, shown.version(), ticket)).isTrue();
    cluster.advanceTime(Duration.ofHours(2));
    assertThat(history.restore("ada", brief, shown.version(), ticket)).isTrue();
  }

  @Test
  void aLongerTimeReachesNoFurtherBackWhileTheStoresClockIsBehind() {
    history.keepFor(Duration.ofHours(1));
    Instant start = history.list("ada", null, 1).since();
    cluster.advanceTime(Duration.ofHours(3));
    history.keepFor(MONTH);
    assertThat(history.list("ada", null, 1).since()).isAfter(start.plus(Duration.ofHours(1)));
  }

  @Test
  void anOldBuildsShorterTimeChangesNoSetting() {
    Duration hour = Duration.ofHours(1);
    Feed<?> changes = a.banks().changes();
    Feed<?> events = a.leasehold().events(new Topic<>("sales", Codecs.string()));
    history.shortenTo(hour);
    events.keepFor(hour);
    assertThat(history.keptFor()).isEmpty();
    assertThat(events.keptFor()).contains(hour);

    for (Duration time : List.of(hour, MONTH, hour)) {
      history.keepFor(time);
      changes.keepFor(time);
      events.keepFor(time);
    }
    assertThat(List.of(history.keptFor(), changes.keptFor(), events.keptFor()))
        .containsOnly(Optional.of(MONTH));

    history.shortenTo(hour);
    changes.shortenTo(hour);
    events.shortenTo(hour);
    assertThat(List.of(history.keptFor(), changes.keptFor(), events.keptFor()))
        .containsOnly(Optional.of(hour));
  }

  @Test
  void aDiscardedHistoryDoesNotComeBack() {
    assertThat(history.keptFor()).isEmpty();
    assertThatThrownBy(() -> history.keepFor(Duration.ZERO)).hasMessageContaining("1 second to");
    history.keepFor(MONTH);
    assertThat(b.banks().history().keptFor()).contains(MONTH);
    a.banks().put("ada", 1L);
    history.discard();
    a.banks().put("ada", 2L);
    assertThatThrownBy(() -> story("ada")).hasMessage("Table 'bank' keeps no history");
    history.keepFor(MONTH);
    a.banks().put("ada", 3L);
    history.keepFor(MONTH.plusDays(1));
    assertThat(story("ada")).containsExactly("PUT 2>3");
  }

  @Test
  void theLargestTransactionFitsWithItsRecords() {
    Transaction<byte[], Void> overwrite =
        new Transaction<>(
            "overwrite",
            1,
            Codecs.bytes(),
            Codecs.none(),
            (cells, bytes) -> {
              for (int i = 0; i < cells.size(); i++) {
                cells.<byte[]>at(i).set(bytes);
              }
              return null;
            });
    Game c =
        Game.of(
            cluster.member(member -> member.timeout(Duration.ofMinutes(1)).register(overwrite)));
    c.blobs().history().keepFor(MONTH);
    List<TableKey<byte[]>> keys =
        IntStream.range(0, 4).mapToObj(i -> c.blobs().key("k" + i)).toList();
    keys.forEach(key -> c.blobs().put(key.key(), noise(1)));
    c.leasehold().transact(overwrite, keys, noise(2));
    Entry<byte[]> last = writes(c.blobs(), "k3").get(1);
    assertThat(last.argumentStatus()).isEqualTo(ArgumentStatus.TOO_LARGE);
    assertThat(Arrays.equals(last.before().bytes(), noise(1))).isTrue();
  }

  private static byte[] noise(long seed) {
    byte[] bytes = new byte[Limits.MAX_VALUE_BYTES];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}
