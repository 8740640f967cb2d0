package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.schema.Rollout;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One deploy gives players fame and items a rune, while members of the old build go on. */
class AddedFieldTest {
  interface Player<P, I> {
    P earn(long amount);

    P with(List<I> items);

    List<I> bag();
  }

  record OldItem(int kind) {}

  record NewItem(int kind, int rune) {}

  record Old(String name, long gold, List<OldItem> bag) implements Player<Old, OldItem> {
    @Override
    public Old earn(long amount) {
      return new Old(name, gold + amount, bag);
    }

    @Override
    public Old with(List<OldItem> items) {
      return new Old(name, gold, items);
    }
  }

  record New(String name, long gold, List<NewItem> bag, long fame) implements Player<New, NewItem> {
    @Override
    public New earn(long amount) {
      return new New(name, gold + amount, bag, fame);
    }

    @Override
    public New with(List<NewItem> items) {
      return new New(name, gold, items, fame);
    }
  }

  /** A member of either build. Both have the same procedures. */
  private final class Build<P extends Player<P, I>, I> {
    final Command<P, Long, P> earn;
    final Command<P, I, Void> grant;
    final Command<P, I, Void> replace;
    final Command<P, Void, Void> remove;
    final Transfer<P, P, Long, Void> pay;
    final Command<P, Void, Void> expire;
    final Transfer<P, P, Void, P> second;
    final Leasehold member;
    final Table<P> players;

    Build(Class<P> player, Class<I> item) {
      earn =
          new Command<>(
              "earn",
              1,
              Codecs.int64(),
              Codecs.json(player),
              (cell, gold) -> {
                cell.set(cell.get().earn(gold));
                return cell.get();
              });
      grant =
          new Command<>(
              "grant",
              1,
              Codecs.json(item),
              Codecs.none(),
              (cell, given) -> {
                cell.set(
                    cell.get()
                        .with(Stream.concat(cell.get().bag().stream(), Stream.of(given)).toList()));
                return null;
              });
      replace =
          new Command<>(
              "replace",
              1,
              Codecs.json(item),
              Codecs.none(),
              (cell, given) -> {
                cell.set(cell.get().with(List.of(given)));
                return null;
              });
      remove =
          new Command<>(
              "remove",
              1,
              Codecs.none(),
              Codecs.none(),
              (cell, none) -> {
                cell.set(cell.get().bag().isEmpty() ? null : cell.get().with(List.of()));
                return null;
              });
      pay =
          new Transfer<>(
              "pay",
              1,
              Codecs.int64(),
              Codecs.none(),
              (from, to, gold) -> {
                from.set(from.get().earn(-gold));
                to.set(to.get().earn(gold));
                return null;
              });
      expire =
          new Command<>(
              "expire",
              1,
              Codecs.none(),
              Codecs.none(),
              (cell, none) -> {
                cell.expireAfter(Duration.ofHours(1));
                return null;
              });
      second =
          new Transfer<>(
              "second", 1, Codecs.none(), Codecs.json(player), (from, to, none) -> to.get());
      member =
          cluster.member(
              builder ->
                  builder
                      .register(earn, grant, replace, remove, pay, expire, second)
                      .movePolicy(policy)
                      .timeout(PATIENCE));
      players = member.table("players", Codecs.json(player));
    }
  }

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final New ADA = new New("ada", 0, List.of(), 7);

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private MovePolicy policy = MovePolicy.NEVER_MOVE;

  private Build<Old, OldItem> oldBuild() {
    return new Build<>(Old.class, OldItem.class);
  }

  private Build<New, NewItem> newBuild() {
    return new Build<>(New.class, NewItem.class);
  }

  /** A read in part outdates its class in the whole JVM. */
  @AfterEach
  void giveUpAllFields() {
    OutdatedTypes.retired("players", field -> true);
  }

  /**
   * Starts the new build, allows its fields as an operator would, and stores ada with fame and bo
   * with none.
   */
  private Build<New, NewItem> canary() {
    Build<New, NewItem> canary = newBuild();
    Table<byte[]> entries = canary.member.table("leasehold.schemas", Codecs.bytes());
    for (String path : List.of("$.fame", "$.bag[].rune")) {
      entries.update("players", entry -> Rollout.allowing(entry, path));
    }
    // One that starts after that has no news of the entry to wait for.
    canary.member.close();
    canary = newBuild();
    canary.players.put("ada", ADA);
    canary.players.put("bo", new New("bo", 0, List.of(), 0));
    return canary;
  }

  @ParameterizedTest
  @EnumSource(MovePolicy.class)
  void proceduresRunOnceAndInOrderThoughCallerAndOwnerAreOld(MovePolicy moves) {
    policy = moves;
    var caller = oldBuild();
    var other = oldBuild();
    var canary = canary();
    long gold = 0;
    for (var owner : List.of(caller, other)) {
      owner.players.prefer("ada");
      List<CompletableFuture<Old>> calls =
          Stream.generate(() -> caller.players.async().apply("ada", caller.earn, 1L))
              .limit(50)
              .toList();
      assertThat(calls.stream().map(call -> call.join().gold()))
          .containsExactlyElementsOf(LongStream.rangeClosed(gold + 1, gold + 50).boxed().toList());
      owner.players.prefer("ada");
      owner.players.prefer("bo");
      caller.member.transact(caller.pay, caller.players.key("bo"), caller.players.key("ada"), 5L);
      gold += 55;
    }
    assertThat(canary.players.get("ada")).isEqualTo(ADA.earn(110));
    assertThat(canary.players.get("bo").gold()).isEqualTo(-10);
    assertThat(caller.member.unwritable().writes()).isZero();
  }

  @Test
  void aTransferRunsAtTheKeyThatWasHandedOverLast() {
    var old = oldBuild();
    var canary = canary();
    old.players.prefer("ada");
    old.players.prefer("bo");
    old.member.transact(old.pay, old.players.key("ada"), old.players.key("bo"), 0L);
    canary.players.put("ada", new New("ada", 0, List.of(), 0));
    canary.players.put("bo", new New("bo", 0, List.of(), 7));
    old.players.prefer("ada");
    old.players.prefer("bo");

    old.member.transact(old.pay, old.players.key("ada"), old.players.key("bo"), 5L);

    assertThat(canary.players.get("bo")).isEqualTo(new New("bo", 5, List.of(), 7));
  }

  @Test
  void noWriteSetsTheFieldUntilTheLastMemberThatLacksItHasLeft() {
    var old = oldBuild();
    var canary = newBuild();
    var other = newBuild();
    cluster.member().table("another", Codecs.json(Old.class));
    New plain = new New("ada", 0, List.of(), 0);
    canary.players.put("ada", plain);
    RequestId id = RequestId.of("rune", Instant.now());
    List<Runnable> writes =
        List.of(
            () -> canary.players.compareAndSet("ada", plain, ADA),
            () -> canary.players.put("bo", ADA),
            () -> canary.players.update("ada", ada -> ADA),
            () -> canary.players.apply("ada", canary.grant, new NewItem(1, 9), id));

    for (var owner : List.of(old, canary, other)) {
      owner.players.prefer("ada");
      for (Runnable write : writes) {
        assertThatThrownBy(write::run)
            .hasCauseInstanceOf(CodecException.class)
            .hasMessageContainingAll("players/", "cannot be set yet", "the member at");
      }
      old.players.put("cy", old.players.get("ada"));
    }
    assertThat(canary.member.unwritable().writes()).isEqualTo(12);
    assertThat(old.member.unwritable().writes()).isZero();

    old.member.close();
    writes.forEach(Runnable::run);
    assertThat(other.players.get("ada")).isEqualTo(ADA.with(List.of(new NewItem(1, 9))));
  }

  @Test
  void aFieldThatHasBeenAllowedStaysSoWhenAnOldBuildComesBack() {
    oldBuild().member.close();
    var canary = newBuild();
    canary.players.putAll(
        LongStream.range(0, 2000).boxed().collect(Collectors.toMap(n -> "p" + n, n -> ADA)));
    oldBuild();

    newBuild().players.put("ada", ADA);
    assertThat(canary.players.get("ada")).isEqualTo(ADA);
  }

  @Test
  void aMemberThatWasCutOffMeanwhileStillCopiesNothing() {
    var old = oldBuild();
    var canary = newBuild();
    try (var cut = cluster.cutOff(old.member)) {
      for (Throwable held;
          (held = catchThrowable(() -> canary.players.put("ada", ADA))) != null; ) {
        assertThat(held).hasMessageContaining("cannot be set yet");
      }
    }
    Old copy = new Old("countess", old.players.get("ada").gold(), List.of());
    assertThatThrownBy(() -> old.players.put("countess", copy)).hasMessageContaining("players/ada");
  }

  @Test
  void afterAReadInPartARetryStillGetsItsFirstOutcome() {
    var old = oldBuild();
    var canary = canary();
    canary.players.apply("ada", canary.grant, new NewItem(1, 9));
    Old cy = new Old("cy", 1, List.of());
    List<Consumer<RequestId>> requests =
        List.of(
            id -> assertThat(old.players.putIfAbsent("cy", cy, id)).isTrue(),
            id -> assertThat(old.players.compareAndSet("cy", cy.earn(1), cy, id)).isFalse(),
            id ->
                assertThat(old.players.update("cy", "earn 1", p -> p.earn(1), id))
                    .isEqualTo(cy.earn(1)),
            id -> old.players.apply("cy", old.grant, new OldItem(2), id),
            id -> old.players.put("di", cy, id),
            id -> old.players.delete("di", id));
    Instant now = Instant.now();
    for (int i = 0; i < requests.size(); i++) {
      requests.get(i).accept(RequestId.of("first " + i, now));
    }
    assertThat(old.players.get("ada")).isNotNull();

    for (int i = 0; i < requests.size(); i++) {
      Consumer<RequestId> request = requests.get(i);
      request.accept(RequestId.of("first " + i, now));
      assertThatThrownBy(() -> request.accept(RequestId.of("new", now)))
          .hasCauseInstanceOf(CodecException.class)
          .hasMessageContaining("players/ada");
    }
    assertThat(canary.players.putIfAbsent("di", ADA, RequestId.of("new", now))).isTrue();
    assertThat(canary.players.get("cy")).isEqualTo(new New("cy", 2, List.of(new NewItem(2, 0)), 0));
  }

  @Test
  void noBuildRemovesAFieldOnTheWordOfACallerThatHasMissedIt() {
    var old = oldBuild();
    var canary = canary();
    canary.players.apply("bo", canary.grant, new NewItem(1, 9));
    canary.players.put("cy", ADA.with(List.of(new NewItem(1, 0))));
    for (String key : old.players.getAll(List.of("ada", "bo")).keySet()) {
      New before = canary.players.get(key);
      for (var owner : List.of(canary, old)) {
        owner.players.prefer(key);
        assertThatThrownBy(() -> old.players.apply(key, old.remove, null))
            .hasCauseInstanceOf(CodecException.class)
            .hasMessageContaining("players/" + key);
        assertThat(canary.players.get(key)).isEqualTo(before);
      }
    }
    old.players.apply("cy", old.remove, null);
    assertThat(canary.players.get("cy")).isEqualTo(ADA);
  }

  @Test
  void norDoesAnyHaveItExpireSooner() {
    var old = oldBuild();
    var other = oldBuild();
    var canary = canary();
    canary.players.expiringAfter(Duration.ofMinutes(30)).put("cy", ADA);
    Table<Old> expiring = old.players.expiringAfter(Duration.ofHours(1));
    assertThat(old.players.get("ada")).isNotNull();
    for (var owner : List.of(canary, old, other)) {
      owner.players.prefer("ada");
      assertThatThrownBy(() -> expiring.apply("ada", old.expire, null))
          .hasCauseInstanceOf(CodecException.class);
      owner.players.prefer("cy");
      expiring.apply("cy", old.expire, null);
    }
  }

  @Test
  void aResultCountsAsAReadOfTheKeyThatKeepsIt() {
    var old = oldBuild();
    canary().member.table("archive", Codecs.json(New.class));
    Table<Old> archive = old.member.table("archive", Codecs.json(Old.class));
    Old ada = old.member.transact(old.second, archive.key("bo"), old.players.key("ada"), null);
    assertThatThrownBy(() -> archive.put("cy", ada)).hasMessageContaining("players/ada");
  }

  @Test
  void aReadThatComesBeforeTheNewsOfAnUnsetFieldStopsNoWrite() {
    Leasehold holder = oldBuild().member;
    var old = oldBuild();
    old.players.put("cy", new Old("cy", 0, List.of()));
    Leasehold canary = cluster.member(builder -> builder.timeout(PATIENCE));
    // The old member's watch of the entry waits at an owner that will not ring it.
    cluster.kill(holder);
    canary.table("players", Codecs.json(New.class)).put("bo", new New("bo", 0, List.of(), 0));
    Old bo = old.players.get("bo");
    old.players.put("cy", bo);
    assertThat(old.players.update("cy", cy -> cy.earn(1))).isEqualTo(bo.earn(1));
  }

  @Test
  void aCopyIsRefusedAndTheKeyAtFaultIsNamed() {
    var old = oldBuild();
    var canary = canary();
    for (Table<?> owner : List.of(canary.players, old.players)) {
      owner.prefer("ada");
      Old copy = old.players.get("ada").earn(1);
      assertThatThrownBy(() -> old.players.put("countess", copy))
          .isInstanceOf(CodecException.class)
          .hasMessageContainingAll("players/ada", "fame");
    }
    assertThat(old.member.unwritable().writes()).isEqualTo(2);
    assertThat(old.member.unwritable().lastReason()).contains("players/ada");
  }

  @Test
  void afterARollbackOnlyTheKeyWithTheFieldWaitsForTheNewBuild() {
    var old = oldBuild();
    oldBuild();
    canary().member.close();
    RequestId id = RequestId.of("pay", Instant.now());
    Runnable pay =
        () -> old.member.transact(old.pay, old.players.key("bo"), old.players.key("ada"), 5L, id);

    assertThatThrownBy(pay::run)
        .isInstanceOf(UpdateFailedException.class)
        .hasMessageContainingAll("players/ada", "fame");
    assertThat(old.players.apply("bo", old.earn, 5L).gold()).isEqualTo(5);

    var again = new Build<>(New.class, NewItem.class);
    pay.run();
    assertThat(again.players.get("ada")).isEqualTo(ADA.earn(5));
  }

  @Test
  void anOldBuildsArgumentTakesThePlaceOfNoItemWithARune() {
    var old = oldBuild();
    var canary = canary();
    canary.players.apply("bo", canary.grant, new NewItem(1, 9));
    OldItem copy = new OldItem(1); // As a game client would send it back.

    for (var owner : List.of(canary, old)) {
      owner.players.prefer("bo");
      assertThatThrownBy(() -> old.players.apply("bo", old.replace, copy))
          .isInstanceOf(UpdateFailedException.class)
          .hasMessageContainingAll("players/bo", "rune");
    }
    assertThat(canary.players.get("bo").bag()).containsExactly(new NewItem(1, 9));

    canary.players.put("cy", new New("cy", 0, List.of(), 0));
    canary.players.prefer("cy");
    old.players.apply("cy", old.grant, new OldItem(2));
    assertThat(canary.players.get("cy").bag()).containsExactly(new NewItem(2, 0));
  }

  record Misfit(String name, Instant gold) {}

  @Test
  void aBuildThatDoesNotFitIsRefusedAndLeavesNoTrace() {
    oldBuild();
    Leasehold member = cluster.member(builder -> builder.timeout(PATIENCE));
    assertThatThrownBy(() -> member.table("players", Codecs.json(Misfit.class)))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("'players'", "$.gold", "Instant");
    assertThat(member.table("players", Codecs.json(Old.class)).get("ada")).isNull();
  }

  @Test
  void aTableThatOpensWhileItsEntryIsOutOfReachIsCheckedBeforeItsFirstCall() {
    var canary = canary();
    Leasehold fit = cluster.member();
    Leasehold misfit = cluster.member();
    CompletableFuture<Old> earned;
    CompletableFuture<Void> put;
    try (var first = cluster.cutOff(fit);
        var second = cluster.cutOff(misfit)) {
      earned = hurriedly(fit, Old.class).async().update("bo", bo -> bo.earn(1));
      put = hurriedly(misfit, Misfit.class).async().put("cy", new Misfit("cy", Instant.EPOCH));
    }
    assertThat(earned.join().gold()).isOne();
    assertThatThrownBy(put::join)
        .hasCauseInstanceOf(NotAppliedException.class)
        .hasMessageContaining("$.gold");
    assertThat(canary.players.get("cy")).isNull();
  }

  @Test
  void untilThenItShowsOnlyTheValuesThatItWouldWriteAlike() {
    var old = oldBuild();
    old.players.put("bo", new Old("bo", 0, List.of()));
    Leasehold holder = cluster.member();
    holder.table("players", Codecs.raw()).put("ada", Codecs.json(New.class).encode(ADA));
    old.players.prefer("ada");
    holder.table("leasehold.schemas", Codecs.bytes()).prefer("players");
    Leasehold canary = cluster.member();
    // The entry cannot gain the new field until this member's lease has ended.
    cluster.kill(holder);

    Table<New> players = hurriedly(canary, New.class);
    assertThat(players.get("ada")).isEqualTo(ADA);
    try {
      players.get("bo");
      assertThat(canary.table("leasehold.schemas", Codecs.bytes()).get("players"))
          .asString()
          .as("the entry, once a value that lacks the field has been shown")
          .contains("fame");
    } catch (NotAppliedException e) {
      assertThat(e).hasMessageContaining("leasehold.schemas/players");
    }
    assertThat(players.update("bo", bo -> bo.earn(1))).isEqualTo(players.get("bo"));
  }

  @Test
  @Timeout(120)
  void aResultFromBeforeARetirementDoesNotUndoIt() throws InterruptedException {
    var canary = canary();
    canary.players.prefer("ada");
    RequestId id = RequestId.of("quest", Instant.now());
    canary.players.apply("ada", canary.earn, 1L, id);
    canary.players.put("ada", new New("ada", 1, List.of(), 0));
    canary
        .member
        .table("leasehold.schemas", Codecs.bytes())
        .update("players", entry -> SchemaEntry.of(entry).retiring("$.fame").toBytes());
    var old = oldBuild();

    Old ada = old.players.apply("ada", old.earn, 1L, id);
    while (!OutdatedTypes.unseenIn(Codecs.json(Old.class)).isEmpty()) {
      Thread.sleep(1);
    }
    old.players.put("ada", ada.earn(1));
    assertThat(canary.players.get("ada").gold()).isEqualTo(2);
  }

  private static <V> Table<V> hurriedly(Leasehold member, Class<V> type) {
    return member
        .withTimeout(Duration.ofMillis(100))
        .table("players", Codecs.json(type))
        .withTimeout(PATIENCE);
  }
}
