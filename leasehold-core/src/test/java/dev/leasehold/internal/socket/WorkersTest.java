package dev.leasehold.internal.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WorkersTest {
  @Test
  @Timeout(60)
  void handshakesThatHaveComeFurthestGoFirst() {
    Semaphore gate = new Semaphore(0);
    Semaphore done = new Semaphore(0);
    List<String> order = new CopyOnWriteArrayList<>();
    try {
      for (int i = 0; i < Workers.THREADS; i++) {
        Workers.shakeHands(
            0,
            () -> {
              done.release();
              gate.acquireUninterruptibly();
            });
      }
      done.acquireUninterruptibly(Workers.THREADS);
      for (String step : List.of("0a", "1a", "0b", "2a", "1b")) {
        Workers.shakeHands(
            step.charAt(0) - '0',
            () -> {
              order.add(step);
              done.release();
            });
      }
      gate.release();
      done.acquireUninterruptibly(5);
      assertThat(order).containsExactly("2a", "1a", "1b", "0a", "0b");
    } finally {
      gate.release(Workers.THREADS);
    }
  }
}
