package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.LongMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a later one may name, by the numbers of their calls. Those start at random in
 * each process, and a busy caller's are close together. So the calls of a {@link Series}, and those
 * that have ended, are each a bit in a word.
 *
 * <p>Without the writes that have lately ended, one that crossed the answer to the one before would
 * be turned away, and with it all that its thread had sent since.
 */
final class KnownWrites {
  private static final int MOST_ENDED_WORDS = 2048;

  /** Those of 64 numbers that are in one job's series. */
  static final class Word {
    static final Word NONE = new Word(-1, null, null);

    private final long index;
    private final @Nullable Job job;

    /** The same series' word before this one. */
    private final @Nullable Word before;

    /** Another series' word for the same numbers. */
    private @Nullable Word beside;

    private long bits;

    private Word(long index, @Nullable Job job, @Nullable Word before) {
      this.index = index;
      this.job = job;
      this.before = before;
    }
  }

  private final LongMap<Job> jobs = new LongMap<>();
  private final LongMap<Word> inSeries = new LongMap<>();
  private LongMap<long[]> newer = new LongMap<>();
  private LongMap<long[]> older = new LongMap<>();

  /** Returns the job of a write that has no answer yet, or the one that stands for it. */
  @Nullable Job get(long call) {
    for (Word word = inSeries.get(indexOf(call)); word != null; word = word.beside) {
      if ((word.bits & 1L << call) != 0) {
        return word.job;
      }
    }
    return jobs.get(call);
  }

  void add(Job job) {
    jobs.put(job.forward.call(), job);
  }

  void addToSeries(Job job, Series series, long call) {
    if (series.word.index != indexOf(call)) {
      series.word = new Word(indexOf(call), job, series.word);
      series.word.beside = inSeries.get(indexOf(call));
      inSeries.put(indexOf(call), series.word);
    }
    series.word.bits |= 1L << call;
  }

  /** Hears that a job and its series have been answered. */
  void remove(Job job) {
    long call = job.forward.call();
    boolean hasEnded = job.stage() == Stage.ENDED;
    jobs.remove(call);
    if (hasEnded) {
      addEnded(indexOf(call), 1L << call);
    }
    Word word = job.series == null ? null : job.series.word;
    for (; word != null && word.job != null; word = word.before) {
      unlink(word);
      if (hasEnded) {
        addEnded(word.index, word.bits);
      }
    }
  }

  private void unlink(Word gone) {
    Word word = inSeries.get(gone.index);
    Word rest = gone.beside;
    if (word != gone) {
      for (; word != null; word = word.beside) {
        word.beside = word.beside == gone ? rest : word.beside;
      }
    } else if (rest != null) {
      inSeries.put(gone.index, rest);
    } else {
      inSeries.remove(gone.index);
    }
  }

  private void addEnded(long index, long bits) {
    long[] word = newer.get(index);
    if (word == null) {
      if (newer.size() == MOST_ENDED_WORDS) {
        older = newer;
        newer = new LongMap<>();
      }
      word = new long[1];
      newer.put(index, word);
    }
    word[0] |= bits;
  }

  boolean hasEnded(long call) {
    return contains(newer, call) || contains(older, call);
  }

  private static boolean contains(LongMap<long[]> words, long call) {
    long[] word = words.get(indexOf(call));
    return word != null && (word[0] & 1L << call) != 0;
  }

  private static long indexOf(long call) {
    return call >>> 6;
  }
}
