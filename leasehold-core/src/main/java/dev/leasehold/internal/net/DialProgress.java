package dev.leasehold.internal.net;

import dev.leasehold.internal.socket.Dial;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** How far one dial has come. It tells a dial that is slow from one that has ended unreported. */
final class DialProgress {
  @Nullable Future<?> lookUp;
  @Nullable Dial connecting;

  /** Whether it waits for a resolver or a host. Its other steps take a turn, or a short pause. */
  boolean waits() {
    return (lookUp != null && !lookUp.isDone())
        || (connecting != null && connecting.isConnecting());
  }
}
