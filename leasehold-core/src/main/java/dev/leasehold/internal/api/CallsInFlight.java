package dev.leasehold.internal.api;

import dev.leasehold.internal.member.MemberSettings;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a process has made and not yet had back, which any thread may start and end. It
 * bounds their number and their bytes, until their callbacks begin.
 */
public final class CallsInFlight {
  private final MemberSettings settings;

  /** Those that the engine has not answered. */
  private final Set<CallFuture<?, ?>> unanswered = ConcurrentHashMap.newKeySet();

  private final AtomicLong numbers = new AtomicLong();
  private final AtomicInteger weight = new AtomicInteger();
  private final AtomicLong carriedBytes = new AtomicLong();
  private final AtomicLong answerBytes = new AtomicLong();
  private final AtomicBoolean open = new AtomicBoolean(true);
  final LongAdder localReads = new LongAdder();
  final LongAdder notApplied = new LongAdder();
  final LongAdder unknown = new LongAdder();

  public CallsInFlight(MemberSettings settings) {
    this.settings = settings;
  }

  long nextNumber() {
    return numbers.incrementAndGet();
  }

  /** Counts a call, and returns why it must be refused, or null if it may go on. */
  @Nullable String enter(CallFuture<?, ?> call) {
    unanswered.add(call);
    boolean tooMany = weight.addAndGet(weightOf(call)) > settings.maxInFlight();
    long heldBytes = isCounted(call.bytes) ? carriedBytes.getAndAdd(call.bytes) : 0;
    if (tooMany) {
      return "This process has reached its limit of " + settings.maxInFlight() + " calls in flight";
    } else if (heldBytes >= settings.bytesHeld()) {
      return "This process's calls in flight carry " + heldBytes + " bytes, which is its limit";
    }
    return open.get() ? null : "This member is closed";
  }

  /** Returns whether this is the call's first answer. If so, {@link #leave} must follow. */
  boolean answer(CallFuture<?, ?> call, int bytes) {
    boolean first = unanswered.remove(call);
    if (first && isCounted(bytes)) {
      answerBytes.addAndGet(bytes);
    }
    return first;
  }

  /** Hears that a caller is about to get its answer, of so many bytes. */
  void leave(CallFuture<?, ?> call, int bytes) {
    weight.addAndGet(-weightOf(call));
    if (isCounted(call.bytes)) {
      carriedBytes.addAndGet(-call.bytes);
    }
    if (isCounted(bytes)) {
      answerBytes.addAndGet(-bytes);
    }
  }

  private int weightOf(CallFuture<?, ?> call) {
    return Math.min(settings.maxInFlight(), 1 + call.bytes / MemberSettings.BYTES_PER_CALL);
  }

  /** Most values are so small that the limit on calls bounds them well enough. */
  private static boolean isCounted(int bytes) {
    return bytes >= MemberSettings.BYTES_PER_CALL / 4;
  }

  /** Whether the answers that wait for their callbacks leave room for more. */
  public boolean callersKeepUp() {
    return answerBytes.get() < settings.bytesHeld();
  }

  /** Refuses further calls, and returns whether they were allowed. */
  public boolean shut() {
    return open.getAndSet(false);
  }

  public boolean isOpen() {
    return open.get();
  }

  public boolean areAllAnswered() {
    return unanswered.isEmpty();
  }

  int weight() {
    return weight.get();
  }

  public boolean hasOverdue(long nanos) {
    for (CallFuture<?, ?> call : unanswered) {
      if (call.deadlineNanos <= nanos) {
        return true;
      }
    }
    return false;
  }

  /**
   * Ends the calls that were due by {@code nanos}. The engine does that itself unless user code has
   * blocked it or it has stopped, so another thread calls this now and then.
   */
  public void abandon(long nanos, String reason) {
    // In the order in which they were made, so that a simulated run repeats exactly.
    TreeMap<Long, CallFuture<?, ?>> due = new TreeMap<>();
    for (CallFuture<?, ?> call : unanswered) {
      if (call.deadlineNanos <= nanos) {
        due.put(call.number, call);
      }
    }
    for (CallFuture<?, ?> call : due.values()) {
      call.abandon(reason);
    }
  }
}
