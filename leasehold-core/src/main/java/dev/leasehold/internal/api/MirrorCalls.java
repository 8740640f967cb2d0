package dev.leasehold.internal.api;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.feed.PageRead;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.mirror.StoreCalls;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Scan;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Takes a mirror's calls to its member's engine. None is sent again merely because it is late,
 * which would only lengthen the queue that has made it late. They take nothing of the limits on the
 * game's calls in flight.
 */
record MirrorCalls(Gate gate) implements StoreCalls {
  /** How often the engine hears that an answer is still wanted. It may be a new engine. */
  private static final long REMINDER_NANOS = Timing.SECOND_NANOS;

  @Override
  public Answer<FeedQuery.Page> readFeed(FeedQuery query, boolean isBehind) {
    CompletableFuture<FeedQuery.Page> page = new CompletableFuture<>();
    PageRead read = new PageRead(query, isBehind, page::complete);
    return new Asked<>(page, () -> gate.entrance.router().feedPages.ask(read, Runnable::run));
  }

  @Override
  public Answer<Scan.Page> scan(Scan scan) {
    return inquire((store, reply) -> store.scan(scan, reply));
  }

  @Override
  public Answer<HistorySetting> confirm(HistorySetting setting) {
    return inquire((store, reply) -> store.setHistory(setting, reply));
  }

  private <T> Answer<T> inquire(TableIndex.Question<T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    AtomicReference<@Nullable Context> asked = new AtomicReference<>();
    return new Asked<>(
        answer,
        () -> {
          Context context = gate.entrance.router().context;
          if (context.hasStore() && !context.equals(asked.getAndSet(context))) {
            var unused = question.apply(context.store(), answer::complete);
          }
        });
  }

  @Override
  public boolean isOpen() {
    return gate.isOpen();
  }

  private final class Asked<T> implements Answer<T> {
    private final CompletableFuture<T> answer;
    private final Runnable asking;
    private long nextNanos;

    Asked(CompletableFuture<T> answer, Runnable asking) {
      this.answer = answer;
      this.asking = asking;
      ask();
    }

    private void ask() {
      nextNanos = gate.clock.nanos() + REMINDER_NANOS;
      gate.env.execute(
          () -> {
            if (!answer.isDone()) {
              asking.run();
            }
          });
    }

    @Override
    public T await(long untilNanos) {
      while (true) {
        if (gate.clock.nanos() >= nextNanos) {
          ask();
        }
        try {
          long nanos = Math.min(untilNanos, nextNanos) - gate.clock.nanos();
          return answer.get(nanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new NotAppliedException("The mirror's thread was interrupted");
        } catch (TimeoutException | ExecutionException e) {
          if (gate.clock.nanos() >= untilNanos) {
            throw new NotAppliedException("The store has not answered yet");
          }
        }
      }
    }
  }
}
