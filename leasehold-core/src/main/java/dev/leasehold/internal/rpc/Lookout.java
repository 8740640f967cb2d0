package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking the coordinators for news of the {@link AddressBook}. It cannot wait until a group
 * falls silent, since by then the coordinators that it knows may have been replaced too.
 */
final class Lookout {
  private static final long GAP_NANOS = Timing.SECOND_NANOS;

  private final Env env;
  private final AddressBook book;
  private final Supplier<List<Message>> ownNews;
  private long dueNanos;
  private boolean referred;

  /** Sends {@code ownNews} along with each question. */
  Lookout(Env env, AddressBook book, Supplier<List<Message>> ownNews) {
    this.env = env;
    this.book = book;
    this.ownNews = ownNews;
    this.dueNanos = env.clock().nanos();
  }

  /** Follows one hint in each round, since stale ones can point at each other. */
  void referredTo(@Nullable Address leader) {
    if (leader != null && !referred && !book.coordinators().contains(leader)) {
      referred = true;
      env.send(leader, book.question());
    }
  }

  /** Does what is due, and returns when to call it again. */
  long run() {
    long now = env.clock().nanos();
    if (now >= dueNanos) {
      dueNanos = now + GAP_NANOS;
      referred = false;
      book.sightings().tell(env, book.coordinators(), false);
      for (Address coordinator : book.coordinators()) {
        ownNews.get().forEach(news -> env.send(coordinator, news));
        env.send(coordinator, book.question());
      }
    }
    return dueNanos;
  }
}
