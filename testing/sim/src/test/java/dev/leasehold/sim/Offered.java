package dev.leasehold.sim;

import dev.leasehold.RefusedException;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** What became of some calls. One that its procedure refused was carried out all the same. */
final class Offered {
  final List<Throwable> failures = new ArrayList<>();

  private final World world;
  private final List<Long> tookNanos = new ArrayList<>();

  Offered(World world) {
    this.world = world;
  }

  void add(CompletableFuture<?> call) {
    long beganNanos = world.now();
    var unused =
        call.whenComplete(
            (result, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause == null || cause instanceof RefusedException) {
                tookNanos.add(world.now() - beganNanos);
              } else {
                failures.add(cause);
              }
            });
  }

  int answered() {
    return tookNanos.size();
  }

  int failed() {
    return failures.size();
  }

  /** Returns a percentile of the answered calls' times. */
  long millis(int percent) {
    int rank = (tookNanos.size() - 1) * percent / 100;
    return tookNanos.stream().sorted().skip(rank).findFirst().orElse(0L) / World.MILLISECOND;
  }

  @Override
  public String toString() {
    return "%d answered, %d failed, p50 %d ms, p99 %d ms"
        .formatted(answered(), failed(), millis(50), millis(99));
  }
}
