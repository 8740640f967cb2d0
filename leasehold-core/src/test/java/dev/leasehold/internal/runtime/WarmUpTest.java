package dev.leasehold.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Security;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpTest {
  /** A member that starts only logs a failed rehearsal, so nothing else would notice one. */
  @Test
  @Timeout(60)
  void everyCallIsAnsweredAndNoThreadIsLeft() throws InterruptedException {
    long before = engineThreads();
    assertThat(WarmUp.run(Security.loopbackOnly())).isPositive();
    assertThat(WarmUp.drill(Security.loopbackOnly())).isPositive();
    while (engineThreads() > before) {
      Thread.sleep(5);
    }
  }

  private static long engineThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("leasehold-(engine|lease|warm-up).*"))
        .count();
  }
}
