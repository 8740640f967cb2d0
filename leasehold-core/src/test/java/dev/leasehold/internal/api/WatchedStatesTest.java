package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.value.Value;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatchedStatesTest {
  private static final byte[] ON = {1};
  private static final byte[] OFF = {2};

  private final WatchedStates states = new WatchedStates();

  /** The caller has one state, a second goes to the wait, and the key returns to the first. */
  private boolean isNewsAfterFlippingBack(Audience wait) {
    states.found(ON);
    states.giveNewest(List.of(new Audience()));
    states.found(OFF);
    states.giveNewest(List.of(wait));
    states.found(ON);
    return states.hasNews();
  }

  @Test
  void aStageWhoseWaitTimedOutMayHaveShownTheStateInBetween() {
    Audience wait = new Audience();
    wait.leave(wait.follow(wait.root));
    assertThat(isNewsAfterFlippingBack(wait)).isTrue();
  }

  @Test
  void soMayAStageThatWasCancelledWhileItsCallbackRan() {
    WatchWait<Value> wait = new WatchWait<>(state -> state, Runnable::run, changed -> {});
    CompletableFuture<Void> stage = wait.future().thenAcceptAsync(state -> {}, unfinished -> {});
    wait.give(Value.ABSENT);
    stage.cancel(false);
    assertThat(isNewsAfterFlippingBack(wait.audience)).isTrue();
  }

  @Test
  void aStageThatWasCancelledBeforeTheStateCameHasNot() {
    WatchWait<Value> wait = new WatchWait<>(state -> state, Runnable::run, changed -> {});
    wait.future().thenAccept(state -> {}).cancel(false);
    wait.give(Value.ABSENT);
    assertThat(isNewsAfterFlippingBack(wait.audience)).isFalse();
  }

  @Test
  void aWaitWithNoStageThatTimedOutHasNot() {
    Audience wait = new Audience();
    wait.leave(wait.root);
    assertThat(isNewsAfterFlippingBack(wait)).isFalse();
  }
}
