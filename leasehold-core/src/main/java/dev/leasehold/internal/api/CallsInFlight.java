package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Priority;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.call.Callers;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a process has made and not yet had back, which any thread may start and end. It
 * bounds their number and their bytes, until their callbacks begin.
 */
public final class CallsInFlight implements Callers {
  private static final String NO_ROOM_AT_ITS_PRIORITY =
      "This process keeps the rest of its limit of calls in flight for calls of higher priority";

  private final int mostCalls;
  private final long mostBytes;
  private final String tooManyCalls;
  private final String tooManyBytes;

  /** Those that the engine has not answered. */
  private final Set<CallFuture<?, ?>> unanswered = ConcurrentHashMap.newKeySet();

  private final AtomicLong numbers = new AtomicLong();
  private final AtomicInteger weight = new AtomicInteger();
  private final AtomicLong carriedBytes = new AtomicLong();
  private final AtomicLong answerBytes = new AtomicLong();
  private final AtomicInteger bulks = new AtomicInteger();
  private final AtomicLong closingNanos = new AtomicLong(Long.MIN_VALUE);
  private volatile boolean open = true;
  private volatile boolean hasHighPriority;
  private volatile boolean stopped;
  private volatile String whyShut = "This member is closed";

  /** The sizes of all values that have come after their reads had ended. */
  final AtomicLong lateBytes = new AtomicLong();

  final CallReports reports;
  final LongAdder localReads = new LongAdder();
  final LongAdder notApplied = new LongAdder();
  final LongAdder unknown = new LongAdder();
  final LongAdder updatesFailed = new LongAdder();
  final LongAdder undecodable = new LongAdder();
  final UnwritableLog unwritable = new UnwritableLog();
  final LongAdder copyReads = new LongAdder();

  public CallsInFlight(MemberSettings settings, CallReports reports) {
    this.reports = reports;
    mostCalls = settings.maxInFlight();
    mostBytes = settings.bytesHeld();
    tooManyCalls = "This process has reached its limit of " + mostCalls + " calls in flight";
    tooManyBytes = "This process has reached its limit of " + mostBytes + " bytes in flight";
  }

  long nextNumber() {
    return numbers.incrementAndGet();
  }

  /** Counts a call and returns null, or returns why it must be refused. */
  @Nullable String enter(CallFuture<?, ?> call, Priority priority, boolean inBulk) {
    String refusal = count(call, priority);
    if (refusal == null) {
      // A member that closes now either sees this call, or is seen by it.
      unanswered.add(call);
      refusal = admits(inBulk) || !unanswered.remove(call) ? null : whyShut;
    }
    if (refusal == null && !open) {
      closingNanos.accumulateAndGet(call.deadlineNanos, Math::max);
    }
    if (refusal != null) {
      leave(call, 0);
    }
    return refusal;
  }

  private @Nullable String count(CallFuture<?, ?> call, Priority priority) {
    int own = weightOf(call);
    int all = weight.addAndGet(own);
    long heldBytes = isCounted(call.bytes) ? carriedBytes.getAndAdd(call.bytes) : 0;
    if (all > mostCalls || heldBytes >= mostBytes) {
      return all > mostCalls ? tooManyCalls : tooManyBytes;
    }
    int most = most(priority);
    boolean fits = all - own < most && heldBytes < mostBytes / mostCalls * most + mostCalls;
    return fits ? null : NO_ROOM_AT_ITS_PRIORITY;
  }

  /** Has the other calls leave an eighth of the limits, from now on. */
  void keepRoomForHighPriority() {
    if (!hasHighPriority) {
      hasHighPriority = true;
    }
  }

  @Override
  public int most(Priority priority) {
    return switch (priority) {
      case LOW -> mostCalls - mostCalls / 2;
      case NORMAL -> hasHighPriority ? mostCalls - mostCalls / 8 : mostCalls;
      case HIGH -> mostCalls;
    };
  }

  /** Decodes a value that a caller has read. */
  <V> @Nullable V decode(Key key, Value value, Codec<V> codec) {
    return decode(key, value, codec, Source.ofKey(key.table(), key.name()));
  }

  /** The same for one that the key may have had long ago. */
  <V> @Nullable V decode(Key key, Value value, Codec<V> codec, Source source) {
    try {
      return value.decode(codec, source);
    } catch (CodecException e) {
      throw undecodable(key, e);
    }
  }

  /** Counts a stored value that a read could not decode, and adds its key to the error. */
  CodecException undecodable(Key key, CodecException e) {
    undecodable.increment();
    return new CodecException("The value of " + key + " cannot be read. " + e.getMessage(), e);
  }

  /** Counts a failure that a caller is told of. */
  void failed(RuntimeException failure) {
    if (failure instanceof NotAppliedException) {
      notApplied.increment();
    } else if (failure instanceof OutcomeUnknownException) {
      unknown.increment();
    } else if (failure instanceof UpdateFailedException) {
      updatesFailed.increment();
      if (failure.getCause() instanceof CodecException) {
        unwritable.add(failure);
      }
    }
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
    return Math.min(mostCalls, 1 + call.bytes / MemberSettings.BYTES_PER_CALL);
  }

  /** Most values are so small that the limit on calls bounds them well enough. */
  private static boolean isCounted(int bytes) {
    return bytes >= MemberSettings.BYTES_PER_CALL / 4;
  }

  @Override
  public boolean areNearLimit() {
    return weight.get() > mostCalls / 4 * 3;
  }

  @Override
  public boolean keepUp() {
    return answerBytes.get() < mostBytes;
  }

  @Override
  public void cameLate(int bytes) {
    lateBytes.addAndGet(bytes);
  }

  /** Refuses further calls. Those in flight have until their deadlines, or this time if later. */
  public void shut(long nanos) {
    open = false;
    closingNanos.accumulateAndGet(nanos, Math::max);
    unanswered.forEach(call -> closingNanos.accumulateAndGet(call.deadlineNanos, Math::max));
  }

  /** Refuses further calls, and tells their callers why. */
  public void refuseAll(String reason) {
    whyShut = reason;
    open = false;
    stopped = true;
  }

  /** Returns until when a closing member waits for its calls. Each part of a bulk call moves it. */
  public long closingNanos() {
    return closingNanos.get();
  }

  /** Ends every call, and refuses all that follow. */
  public void stop(String reason) {
    open = false;
    stopped = true;
    abandon(Long.MAX_VALUE, reason);
  }

  /** Counts a call that is made of many, and returns true, unless the member is closing. */
  boolean beginBulk() {
    bulks.incrementAndGet();
    if (open) {
      return true;
    }
    endBulk();
    return false;
  }

  void endBulk() {
    bulks.decrementAndGet();
  }

  boolean admits(boolean inBulk) {
    return inBulk ? !stopped : open;
  }

  public boolean isOpen() {
    return open;
  }

  public boolean areAllAnswered() {
    return bulks.get() == 0 && unanswered.isEmpty();
  }

  @Override
  public int inFlight() {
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
