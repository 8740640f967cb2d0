package dev.leasehold.postgres;

import dev.leasehold.store.Call;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call that waits for a batch. The engine thread makes it, cancels it and gets its reply. */
abstract class Request implements Call {
  final long madeNanos = System.nanoTime();

  /** How long it had waited behind other requests, when the batch that answered it left. */
  long queuedNanos;

  /** How long the server may work on a batch that has it. */
  int patienceSeconds = Link.PATIENCE_SECONDS;

  private volatile boolean cancelled;
  private boolean wasRefused;
  private boolean delivered;
  private @Nullable Runnable reply;

  /** Returns about how many bytes it adds to a batch. */
  abstract long bytes();

  /** Returns the group in whose line it waits. A lane's groups take turns. */
  String group() {
    return "";
  }

  /** The server refuses this request, whatever it is sent with. It stays unanswered by default. */
  void refused() {
    wasRefused = true;
  }

  /** Returns whether the server has refused it since this was last asked. */
  final boolean takeRefusal() {
    boolean was = wasRefused;
    wasRefused = false;
    return was;
  }

  @Override
  public void cancel() {
    cancelled = true;
  }

  final boolean isCancelled() {
    return cancelled;
  }

  final <T> void answer(Consumer<T> caller, T answer) {
    reply = () -> caller.accept(answer);
  }

  final boolean isAnswered() {
    return reply != null;
  }

  final void deliver() {
    if (reply != null && !cancelled && !delivered) {
      delivered = true;
      reply.run();
    }
  }
}
