package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.RefusedException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a write did.
 *
 * @param values the keys' values afterwards, unchanged unless it was applied or they were due
 * @param result the encoded result if it was applied, and otherwise the reason
 * @param cause what it threw, if it failed in this process
 * @param intents what else it commits
 */
public record Effect(
    Receipt.Outcome outcome,
    List<Value> values,
    Value result,
    @Nullable Throwable cause,
    List<Intent> intents) {
  /** Why a transaction that passes its limit fails. */
  public static final String TOO_LARGE =
      "A transaction's values and results may hold at most "
          + Limits.MAX_TRANSACTION_BYTES
          + " bytes";

  /** One that changes nothing but values. */
  public Effect(
      Receipt.Outcome outcome, List<Value> values, Value result, @Nullable Throwable cause) {
    this(outcome, values, result, cause, List.of());
  }

  /** Runs code that needs only the values, and neither asks for their keys nor makes intents. */
  public static Effect of(
      Logic logic, List<? extends Codec<?>> codecs, List<Value> stored, Clock clock) {
    return of(logic, List.of(), codecs, stored, clock);
  }

  /**
   * Runs user code on copies of the values. Whatever it throws fails this write alone. A value that
   * is due is absent to the code, and so is absent afterwards too, however the code ends.
   */
  public static Effect of(
      Logic logic,
      List<Key> keys,
      List<? extends Codec<?>> codecs,
      List<Value> stored,
      Clock clock) {
    List<Value> values = stored;
    for (int i = 0; i < stored.size(); i++) {
      if (stored.get(i).isDue(clock)) {
        values = new ArrayList<>(values);
        values.set(i, Value.ABSENT);
      }
    }
    boolean nested = UserCode.enter();
    try {
      ScratchCells cells = new ScratchCells(keys, codecs, values, clock);
      Value result = logic.run(cells);
      List<Value> after = new ArrayList<>(values.size());
      for (int i = 0; i < values.size(); i++) {
        after.add(cells.value(i));
      }
      return new Effect(Receipt.Outcome.APPLIED, after, result, null, cells.run.intents())
          .ifItFits(values, cells.run.legendBytes());
    } catch (RefusedException e) {
      Value text = RefusalText.of(e);
      // Each key keeps it, as it would a result.
      int most = Math.min(Limits.MAX_VALUE_BYTES, Limits.MAX_TRANSACTION_BYTES / values.size());
      return text.size() <= most
          ? new Effect(Receipt.Outcome.REFUSED, values, text, null)
          : failed("A refusal may hold at most " + most + " bytes on these keys", values);
    } catch (Throwable e) {
      return new Effect(
          Receipt.Outcome.FAILED,
          values,
          Value.of(FailureText.of(e).getBytes(StandardCharsets.UTF_8)),
          e);
    } finally {
      UserCode.leave(nested);
    }
  }

  /**
   * Legends are not the application's bytes, so they may take all the room that a commit has left.
   * With history that holds the values as they were, and twice as they are.
   */
  private Effect ifItFits(List<Value> before, long legendBytes) {
    long bytes = bytesOf(values) + resultBytes();
    if (bytes - legendBytes > Limits.MAX_TRANSACTION_BYTES) {
      return failed(TOO_LARGE, before);
    }
    return legendBytes > 0
            && bytes + bytesOf(values) + bytesOf(before) > RunContext.MOST_COMMIT_BYTES
        ? failed(RunContext.LEGENDS_TOO_LARGE, before)
        : this;
  }

  /** Returns the effect of code that was not run, on these values. */
  public static Effect failed(String why, List<Value> values) {
    return new Effect(
        Receipt.Outcome.FAILED, values, Value.of(why.getBytes(StandardCharsets.UTF_8)), null);
  }

  /** Reads the result of a write that was not applied. */
  public static String reason(Value result) {
    byte[] bytes = result.bytes();
    return bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8);
  }

  public static long bytesOf(List<Value> values) {
    long bytes = 0;
    for (int i = 0; i < values.size(); i++) {
      bytes += values.get(i).size();
    }
    return bytes;
  }

  /**
   * Returns about how many bytes its intents and its result, which each key keeps, add to the
   * commit.
   */
  public long resultBytes() {
    long bytes = (long) result.size() * values.size();
    for (int i = 0; i < intents.size(); i++) {
      bytes += intents.get(i).bytes();
    }
    return bytes;
  }
}
