package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.MovePolicy;
import dev.leasehold.NotAppliedException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Answers have been small, so many calls start at once. Their answers then come to 100 MiB, while
 * the callbacks are stuck. 32 MiB may wait for those.
 */
@Timeout(120)
class GrownAnswersTest extends ClusterTest {
  private static final int LARGE = 512 << 10;
  private static final int FITTING = 65;

  private final List<String> keys = IntStream.range(0, 200).mapToObj(i -> "k" + i).toList();
  private final AtomicInteger largeRuns = new AtomicInteger();
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();

  private final Command<Long, Long, byte[]> report =
      new Command<>(
          "report",
          1,
          Codecs.int64(),
          Codecs.bytes(),
          (cell, size) -> {
            largeRuns.addAndGet(size == LARGE ? 1 : 0);
            cell.set(size == LARGE ? cell.get() + 1 : 0L);
            return new byte[size.intValue()];
          });

  private final Game caller =
      Game.of(
          cluster.member(
              builder ->
                  builder
                      .register(report)
                      .movePolicy(MovePolicy.NEVER_MOVE)
                      .maxMemoryBytes(32 << 20)
                      .callbackExecutor(callbacks::add)));

  @Test
  void resultsThatDoNotFitAreNotKept() {
    keys.forEach(key -> caller.banks().apply(key, report, 1L));

    var calls = startTogether(key -> caller.banks().async().apply(key, report, (long) LARGE));

    List<Object> outcomes = outcomesOf(calls);
    for (int i = 0; i < keys.size(); i++) {
      if (outcomes.get(i) instanceof NotAppliedException) {
        assertThat(a.banks().get(keys.get(i))).isZero();
      }
    }
    assertThat(outcomes).filteredOn(byte[].class::isInstance).size().isLessThanOrEqualTo(FITTING);
  }

  @Test
  void norAreValues() {
    keys.forEach(key -> a.blobs().put(key, new byte[LARGE]));
    a.blobs().put("small", new byte[1]);
    caller.blobs().get("small");

    var reads = startTogether(key -> caller.blobs().async().get(key));

    assertThat(outcomesOf(reads))
        .filteredOn(byte[].class::isInstance)
        .size()
        .isLessThanOrEqualTo(FITTING);
  }

  @Test
  void suchResultsComeFromTheirReceiptsOnceTheCallbacksCatchUp() throws InterruptedException {
    keys.forEach(key -> caller.banks().apply(key, report, 1L));
    var patient = caller.banks().withTimeout(Duration.ofSeconds(100)).async();
    var calls = startTogether(key -> patient.apply(key, report, (long) LARGE));
    await(() -> largeRuns.get() >= keys.size());

    while (!calls.stream().allMatch(CompletableFuture::isDone)) {
      callbacks.take().run();
    }

    calls.forEach(call -> assertThat(call.join()).hasSize(LARGE));
    keys.forEach(key -> assertThat(a.banks().get(key)).isEqualTo(1));
  }

  /** Holds up the engine meanwhile, so that it sees no large answer before the last call. */
  private List<CompletableFuture<byte[]>> startTogether(
      Function<String, CompletableFuture<byte[]>> call) {
    Semaphore held = new Semaphore(0);
    CompletableFuture<Long> made = new CompletableFuture<>();
    var holder =
        CompletableFuture.runAsync(
            () ->
                caller
                    .banks()
                    .update(
                        "holder",
                        gold -> {
                          held.release();
                          return made.join();
                        }));
    held.acquireUninterruptibly();
    var calls = keys.stream().map(call).toList();
    made.complete(0L);
    holder.join();
    return calls;
  }

  private List<Object> outcomesOf(List<CompletableFuture<byte[]>> calls) {
    await(
        () ->
            callbacks.size() + calls.stream().filter(CompletableFuture::isDone).count()
                >= calls.size());
    callbacks.forEach(Runnable::run);
    return calls.stream()
        .map(
            call ->
                call.<Object>handle((answer, failure) -> failure == null ? answer : failure).join())
        .toList();
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
