package dev.leasehold.internal.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Priority;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Puts a lane in front of a server that ends so many calls each millisecond, in their order, and
 * says how long each has queued.
 */
class LaneTest {
  private static final long MILLISECOND = Timing.MILLISECOND_NANOS;
  private static final long TIMEOUT = 3 * Timing.SECOND_NANOS;

  private static final Callers FEW_CALLERS =
      new Callers() {
        @Override
        public boolean keepUp() {
          return true;
        }

        @Override
        public boolean areNearLimit() {
          return false;
        }

        @Override
        public int most(Priority priority) {
          return Integer.MAX_VALUE;
        }

        @Override
        public int inFlight() {
          return 0;
        }
      };

  private final TestEnv env = new TestEnv();
  private final Context context = env.newContext();
  private final Router router =
      new Router(context, new OwnedKeys(context.counters, Observer.NONE), FEW_CALLERS);
  private final Deque<Sent> server = new ArrayDeque<>();
  private final List<Sent> lost = new ArrayList<>();
  private final BytesUnderWay bytes = new BytesUnderWay(context.settings.bytesUnderWay());
  private final Lane lane =
      new Lane(
          context,
          Lanes.Kind.WRITES,
          Priority.NORMAL,
          new Contest(),
          this::send,
          this::causeOfTimeout,
          FEW_CALLERS,
          bytes);
  private boolean reportsItsQueue = true;
  private long delayNanos;
  private long callBytes;
  private int luckyEvery;
  private long sentCalls;
  private long answeredInTime;
  private long refused;
  private long longestAnswerNanos;
  private long longestWaitNanos;
  private long longestAtServerNanos;

  private final class Sent extends PendingCall {
    final long size;
    final boolean reachesServer;

    Sent(long size, boolean reachesServer) {
      super(LaneTest.this.router, new Key("t", "k"));
      this.size = size;
      this.reachesServer = reachesServer;
      startNanos = env.nanos;
      deadlineNanos = env.nanos + TIMEOUT;
    }

    @Override
    long bytes() {
      return size;
    }

    @Override
    Ask ask(Member owner) {
      return Ask.Plain.READ;
    }

    @Override
    void answered(Result result) {}

    @Override
    void giveUp(String reason) {}
  }

  private void send(PendingCall call) {
    Sent sent = (Sent) call;
    longestWaitNanos = Math.max(longestWaitNanos, env.nanos - sent.startNanos);
    if (luckyEvery > 0 && ++sentCalls % luckyEvery == 0) {
      server.addFirst(sent);
    } else {
      (sent.reachesServer ? server : lost).add(sent);
    }
  }

  private void end(Sent call) {
    call.queuedNanos =
        reportsItsQueue ? Math.max(0, env.nanos - call.admittedNanos - delayNanos) : 0;
    call.ticket.ended();
  }

  private CallWindow.Cause causeOfTimeout(PendingCall call) {
    if (env.queuedNanos > Tuning.STARVED_NANOS) {
      return CallWindow.Cause.QUEUE;
    }
    return ((Sent) call).reachesServer ? CallWindow.Cause.STORE : CallWindow.Cause.OTHER;
  }

  /** Returns the calls a millisecond that were answered in time. */
  private double run(int millis, int offered, int offeredInVain, int capacity) {
    answeredInTime = 0;
    longestAnswerNanos = 0;
    longestWaitNanos = 0;
    longestAtServerNanos = 0;
    for (int left = millis; left > 0; left--) {
      env.nanos += MILLISECOND;
      // Callers make a whole turn's calls before the engine sees any.
      int room = lane.room();
      for (int i = 0; i < offered + offeredInVain; i++) {
        if (i >= room) {
          refused++;
        } else {
          lane.offer(new Sent(callBytes, i < offered));
        }
      }
      for (int i = 0; i < capacity && isReady(server.peek()); i++) {
        Sent call = server.remove();
        answeredInTime += env.nanos < call.deadlineNanos ? 1 : 0;
        longestAtServerNanos = Math.max(longestAtServerNanos, env.nanos - call.admittedNanos);
        longestAnswerNanos = Math.max(longestAnswerNanos, env.nanos - call.startNanos);
        end(call);
      }
      while (!lost.isEmpty() && Router.startByNanos(lost.get(0)) <= env.nanos) {
        end(lost.remove(0));
      }
      lane.startWaiting();
    }
    return answeredInTime / (double) millis;
  }

  private boolean isReady(Sent call) {
    return call != null && env.nanos - call.admittedNanos >= delayNanos;
  }

  @Test
  void atTenTimesCapacityNearlyAllOfItIsUsedForCallsThatEndInTime() {
    run(15_000, 100, 0, 10);

    assertThat(run(20_000, 100, 0, 10)).isGreaterThan(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 20, 100})
  void underLastingOverloadTheCallsThatAreAnsweredAreAnsweredSoon(int offered) {
    run(15_000, offered, 0, 10);
    assertThat(run(20_000, offered, 0, 10)).isGreaterThan(9);
    assertThat(longestAnswerNanos).isLessThan(250 * MILLISECOND);
  }

  @Test
  void soAreTheyIfTheirBytesAreWhatHoldsThem() {
    callBytes = 15_000;
    run(15_000, 400, 0, 40);
    assertThat(run(5_000, 400, 0, 40)).isGreaterThan(36);
    assertThat(longestAnswerNanos).isLessThan(250 * MILLISECOND);
  }

  @Test
  void soAreTheyIfCallersThenPourInAllThatTheGateTakes() {
    run(15_000, 100, 0, 10);
    assertThat(run(5_000, 5_000, 0, 10)).isGreaterThan(9);
    assertThat(longestAnswerNanos).isLessThan(250 * MILLISECOND);
  }

  @Test
  void soAreTheyIfAFewCallsPassTheQueue() {
    run(5_000, 100, 0, 10);
    luckyEvery = 100;
    run(60_000, 100, 0, 10);
    assertThat(run(5_000, 100, 0, 10)).isGreaterThan(9);
    assertThat(longestAnswerNanos).isLessThan(250 * MILLISECOND);
  }

  /** All that the gate lets in can then start at once, and the line is always empty. */
  @Test
  void theGateStaysNarrowIfEachTurnEndsManyCallsBeforeItTakesAny() {
    run(5_000, 1000, 0, 100);
    for (int turn = 0; turn < 200; turn++) {
      int room = lane.room();
      assertThat(room).isLessThan(10_000);
      env.nanos += 25 * MILLISECOND;
      for (int i = 0; i < 2500 && !server.isEmpty(); i++) {
        end(server.remove());
      }
      for (int i = 0; i < room; i++) {
        lane.offer(new Sent(0, true));
      }
      lane.startWaiting();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 100, 260, 600, 1400, 2800})
  void aStoreThatTurnsSlowWithCapacityToSpareHoldsAndFailsNoCall(int millis) {
    run(5_000, 2, 0, 100);
    delayNanos = millis * MILLISECOND;
    run(20_000, 2, 0, 100);
    assertThat(answeredInTime).isEqualTo(2L * (20_000 - millis));
    assertThat(longestWaitNanos).isZero();
    assertThat(refused).isZero();
  }

  @Test
  void aStoreThatReportsNoQueueIsNotDrivenPastTheTimeout() {
    reportsItsQueue = false;
    run(25_000, 3, 0, 1);

    assertThat(run(20_000, 3, 0, 1)).isGreaterThan(0.9);
  }

  @Test
  void aStoreThatSlowsByDegreesHoldsNoCall() {
    for (int millis = 0; millis <= 1500; millis += 50) {
      delayNanos = millis * MILLISECOND;
      run(250, 2, 0, 100);
      assertThat(longestWaitNanos).isZero();
    }
    run(15_000, 2, 0, 100);
    assertThat(run(5_000, 2, 0, 100)).isEqualTo(2);
    assertThat(longestWaitNanos).isZero();
  }

  @Test
  void aBriefOverloadIsWaitedOut() {
    run(1_000, 5, 0, 10);
    run(800, 20, 0, 10);
    run(3_000, 1, 0, 10);
    assertThat(refused).isZero();
  }

  /** As when new JVMs are still compiling. The last calls wait for half of their timeout. */
  @Test
  void aShortageOfSomeSecondsFailsNoCallThatThereIsTimeFor() {
    run(1_000, 5, 0, 10);

    double answered = 3_000 * run(3_000, 15, 0, 10) + 3_000 * run(3_000, 1, 0, 10);

    assertThat(Math.round(answered)).isEqualTo(3_000 * 16);
  }

  @Test
  void callersThatKeepALongLineFullAreRefusedNone() {
    run(1, 8_000, 0, 10);

    assertThat(run(20_000, 10, 0, 10)).isEqualTo(10);
    assertThat(refused).isZero();
  }

  /** The stall is no clean pause, since a few answers trickle in. */
  @Test
  void onABusyMachineAStallFailsNoneOfAFewCalls() {
    starve();
    long answered = 0;
    for (int call = 0; call < 600; call++) {
      boolean stalls = call >= 200 && call < 400;
      answered += (long) run(1, 1, 0, !stalls ? 100 : call % 40 == 0 ? 1 : 0);
      run(9, 0, 0, 0);
    }

    assertThat(answered).isEqualTo(600);
  }

  @Test
  void overloadKeepsTheServersQueueShort() {
    run(5_000, 100, 0, 20);

    assertThat(run(1_000, 100, 0, 20)).isGreaterThan(19);
    assertThat(longestAtServerNanos).isLessThan(250 * MILLISECOND);
  }

  @Test
  void callersThatOnlyRetryADeadShardLeaveRoomForOthers() {
    assertThat(longestWaitAtAHundredASecond(8, 0, 1)).isZero();
  }

  @Test
  void aShardThatDiesAfterQuickCallsLeavesRoomForOthers() {
    run(1_000, 1, 0, 100);

    assertThat(longestWaitAtAHundredASecond(8, 0, 1)).isZero();
  }

  @Test
  void aStoreThatIsOnlyFarAwayHoldsUpNothing() {
    delayNanos = 400 * MILLISECOND;

    assertThat(longestWaitAtAHundredASecond(20, 1, 0)).isZero();
  }

  private long longestWaitAtAHundredASecond(int seconds, int offered, int offeredInVain) {
    long longestNanos = 0;
    for (int i = 0; i < 100 * seconds; i++) {
      run(1, offered, offeredInVain, 100);
      longestNanos = Math.max(longestNanos, longestWaitNanos);
      run(9, 0, 0, 100);
      longestNanos = Math.max(longestNanos, longestWaitNanos);
    }
    return longestNanos;
  }

  @Test
  void onceAnOverloadHasPassedNoCallIsHeld() {
    run(10_000, 100, 0, 10);
    run(5_000, 5, 0, 10);

    assertThat(run(2_000, 9, 0, 10)).isEqualTo(9);
    assertThat(longestWaitNanos).isZero();
  }

  @Test
  void callsToADeadShardHoldNoOthersUp() {
    assertThat(run(10_000, 5, 5, 10)).isEqualTo(5);
    assertThat(longestWaitNanos).isZero();
  }

  @Test
  void aWayThatIsSlowButNotFullCarriesTheWholeRate() {
    delayNanos = 400 * MILLISECOND;
    run(15_000, 5, 0, 100);

    assertThat(run(5_000, 5, 0, 100)).isEqualTo(5);
    assertThat(longestWaitNanos).isZero();
  }

  /**
   * One of hundreds of members on the same cores. It makes 100 calls a second, and its share of the
   * cores carries 25. Returns the calls a second that were answered in time.
   */
  private double runOnAFullMachine(int seconds) {
    double answered = 0;
    long longestNanos = 0;
    for (int i = 0; i < 100 * seconds; i++) {
      starve();
      answered += run(1, 1, 0, i % 4 == 0 ? 1 : 0);
      longestNanos = Math.max(longestNanos, longestAnswerNanos);
      run(9, 0, 0, 0);
    }
    longestAnswerNanos = longestNanos;
    return answered / seconds;
  }

  @Test
  void aMemberWithFewCallsAndTooLittleCpuShedsThoseThatItCannotCarry() {
    runOnAFullMachine(30);

    assertThat(runOnAFullMachine(20)).isGreaterThan(23);
    assertThat(longestAnswerNanos).isLessThan(TIMEOUT / 2);
  }

  @Test
  void itRefusesNoneOfAFewHundredCallsAtOnceWhoseCallersCouldSpin() {
    runOnAFullMachine(30);
    refused = 0;
    run(1, 300, 0, 0);

    assertThat(refused).isZero();
  }

  /** Its engine is on time only because it starts so little. The servers are still starved. */
  @Test
  void itDoesNotStartItsWholeLineOnceItsOwnEngineIsOnTime() {
    runOnAFullMachine(10);
    catchUp();

    for (int i = 0; i < 100; i++) {
      run(1, 1, 0, 0);
      run(9, 0, 0, 0);
    }

    assertThat(server).hasSizeLessThan(20);
  }

  @Test
  void itStartsNoCallThatHasLittleTimeLeftThoughNoneIsAnswered() {
    starve();
    for (int i = 0; i < 1000; i++) {
      run(1, 0, 1, 0);
      assertThat(longestWaitNanos).isLessThanOrEqualTo(TIMEOUT / 3);
      run(9, 0, 0, 0);
      assertThat(longestWaitNanos).isLessThanOrEqualTo(TIMEOUT / 3);
    }
  }

  @Test
  void itCarriesTheWholeRateOfASlowStoreOnceItsEngineIsOnTime() {
    runOnAFullMachine(10);
    catchUp();
    delayNanos = 600 * MILLISECOND;

    run(30_000, 1, 0, 100);

    assertThat(run(5_000, 1, 0, 100)).isEqualTo(1);
    assertThat(longestWaitNanos).isZero();
  }

  /** A turn that comes late hears the answers before it looks at the line. */
  @Test
  void itDoesNotStartItsWholeLineAfterALongWaitForItsTurn() {
    runOnAFullMachine(30);
    run(1, 300, 0, 0);
    env.nanos += Tuning.STANDING_NANOS;

    server.remove().ticket.ended();
    lane.startWaiting();

    assertThat(server).hasSizeLessThan(20);
  }

  @Test
  void answersThatAreFarApartSinceAllAreSlowAreNoPause() {
    starve();
    for (int round = 0; round < 30; round++) {
      longestWaitNanos = 0;
      while (!server.isEmpty() && env.nanos - server.element().admittedNanos >= 600 * MILLISECOND) {
        end(server.remove());
      }
      lane.startWaiting();
      if (round >= 10) {
        assertThat(longestWaitNanos).isBetween(1L, TIMEOUT / 3);
      }
      run(600, 1, 0, 0);
    }
  }

  @ParameterizedTest
  @EnumSource(CallWindow.Cause.class)
  void timeoutsDoNotMoveAWindowWhoseAnswersReportTheQueue(CallWindow.Cause cause) {
    CallWindow window = new CallWindow(Patience.USUAL);
    window.limitTo(16, 0);
    long allowedNanos = Tuning.QUEUE_NANOS + Tuning.LONE_QUEUE_NANOS / 4;
    for (long nanos = 0; nanos < TIMEOUT; nanos += 100 * MILLISECOND) {
      while (!window.isFull()) {
        window.take(nanos);
      }
      window.keep(nanos);
      window.answered(16, allowedNanos, allowedNanos, TIMEOUT, nanos);
      window.timedOut(cause, nanos);
    }
    while (!window.isFull()) {
      window.take(TIMEOUT);
    }

    assertThat(window.withinLimit()).isEqualTo(16);
  }

  private void catchUp() {
    env.queuedNanos = 0;
  }

  @Test
  void itHoldsNoCallOnceTheMachineHasRoomAgain() {
    runOnAFullMachine(30);
    run(5_000, 5, 0, 10);

    assertThat(run(2_000, 9, 0, 10)).isEqualTo(9);
    assertThat(longestWaitNanos).isZero();
  }

  private void starve() {
    env.queuedNanos = 30 * MILLISECOND;
  }

  @Test
  void onABusyMachineADeadShardHoldsNoOthersUp() {
    starve();
    callsToADeadShardHoldNoOthersUp();
  }

  @Test
  void onABusyMachineTheCallsThatAnOutageHeldUpHoldUpNoLaterOnes() {
    starve();
    run(2_000, 1, 0, 100);
    run(2_500, 1, 0, 0);

    assertThat(run(5_000, 1, 0, 100)).isGreaterThan(1);
    assertThat(refused).isZero();
  }

  @Test
  void onABusyMachineAPauseOfTheStoreFailsNoCall() {
    starve();
    run(2_000, 1, 0, 100);
    run(1_500, 1, 0, 0);

    assertThat(run(500, 1, 0, 100)).isEqualTo(4);
  }

  @Test
  void onABusyMachineAFewQuickCallsAreNotHeldUpByManyThatTimeOut() {
    run(10, 1, 0, 100);
    starve();

    assertThat(longestWaitAtAHundredASecond(8, 1, 20)).isZero();
  }

  @Test
  void onABusyMachineFewCallsStartBeforeTheFirstAnswer() {
    starve();
    run(1_000, 1, 0, 0);

    assertThat(server).hasSizeLessThan(20);
  }

  @Test
  void aLaneHasItsShareOfTheBytesThoughAnotherHoldsThemAll() {
    bytes.newShare().add(context.settings.bytesUnderWay());
    for (int i = 0; i < 100; i++) {
      lane.offer(new Sent(4 << 20, true));
    }

    assertThat(server).hasSize(2);
  }

  @Test
  void largeCallsStartOnlyAsTheirBytesFit() {
    for (int i = 0; i < 100; i++) {
      lane.offer(new Sent(4 << 20, true));
    }
    assertThat(server).hasSize(4);

    end(server.remove());
    lane.startWaiting();

    assertThat(server).hasSize(4);
  }
}
