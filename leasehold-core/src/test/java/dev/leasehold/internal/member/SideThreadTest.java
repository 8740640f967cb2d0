package dev.leasehold.internal.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SideThreadTest {
  private final TestEnv env = new TestEnv();
  private final SideThread sideThread = new SideThread(env.newContext());
  private final List<Integer> ended = new ArrayList<>();

  /** If the newest went first, the oldest would expire in line, and keep their values there. */
  @Test
  void urgentRunsGoFirstAndInTheirOrder() {
    run(1, false);
    run(2, false);
    run(3, true);
    run(4, true);

    while (!env.tasks.isEmpty()) {
      env.tasks.remove().run();
    }

    assertThat(ended).containsExactly(1, 3, 4, 2);
  }

  private void run(int number, boolean urgent) {
    sideThread.run(
        new SideThread.Run(
            new Key("t", "k" + number),
            new RequestId("", 1, number, 1),
            List.of(),
            () -> Effect.failed("", List.of()),
            () -> true,
            effect -> ended.add(number)),
        urgent);
  }
}
