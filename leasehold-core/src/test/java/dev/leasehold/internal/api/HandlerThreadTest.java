package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.feed.Recipient;
import dev.leasehold.internal.member.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class HandlerThreadTest implements Recipient.Progress {
  private final List<Recipient.Ending> endings = new ArrayList<>();

  @Override
  public boolean reached(int entries, int items) {
    return true;
  }

  @Override
  public void ended(Recipient.Ending ending) {
    endings.add(ending);
  }

  @Test
  void aTickHearsOfAnEndWhoseReportIsLostAndOnlyOnce() throws InterruptedException {
    BlockingQueue<Runnable> reports = new LinkedBlockingQueue<>();
    HandlerThread<String> handler =
        new HandlerThread<>(null, "billing", items -> {}, new Counters(), reports::add);
    handler.take(OptionalLong.empty(), List.of(), this);
    Runnable late = reports.take();

    handler.tick();
    assertThat(endings).containsExactly(Recipient.Ending.HANDLED);

    late.run();
    handler.tick();
    assertThat(endings).hasSize(1);
    handler.stop();
  }
}
