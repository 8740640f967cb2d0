package dev.leasehold.internal.key;

import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.PeerMessage.Response;
import dev.leasehold.internal.peer.PeerMessage.Responses;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.wire.Buffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The calls of one member that have run soon after a {@link Job} of that member, and into its
 * batch. They have no jobs of their own: that one stands for them until the commit ends, and they
 * are answered with it. Their answers are encoded as they run, so that nothing of theirs has to be
 * fetched from memory again.
 */
public final class Series {
  /** A larger result is sent alone. */
  public static final int MOST_RESULT_BYTES = 2 << 10;

  /** Its calls come within this time, which is about that of a commit. */
  static final long LONGEST_NANOS = 5 * Timing.MILLISECOND_NANOS;

  private static final int MOST_ANSWER_BYTES = 32 << 10;

  /** The first is the job's own. */
  final List<Forward> calls = new ArrayList<>(16);

  /** What it counts for among the jobs' bytes. */
  long countedBytes;

  /** The newest word of its calls' numbers. */
  KnownWrites.Word word;

  private final Buffer answers = new Buffer(256);
  private long lastCall;

  Series(Job job) {
    calls.add(job.forward);
    lastCall = job.forward.call();
    word = KnownWrites.Word.NONE;
  }

  boolean isFull() {
    return answers.readableBytes() >= MOST_ANSWER_BYTES;
  }

  void add(Forward call, Effect effect, int valueBytes) {
    calls.add(call);
    Responses.putLater(
        answers, call.call() - lastCall, effect.outcome(), effect.result(), valueBytes);
    lastCall = call.call();
  }

  /** Returns the answers to its job and to its calls. */
  Responses answersAfter(Response first) {
    return new Responses(first, answers.toArray());
  }
}
