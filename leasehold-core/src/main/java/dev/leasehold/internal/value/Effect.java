package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.RefusedException;
import dev.leasehold.internal.actor.Clock;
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
 */
public record Effect(
    Receipt.Outcome outcome, List<Value> values, Value result, @Nullable Throwable cause) {
  /** Why a transaction that passes its limit fails. */
  public static final String TOO_LARGE =
      "A transaction's values and results may hold at most "
          + Limits.MAX_TRANSACTION_BYTES
          + " bytes";

  private static final int MAX_REASON_CHARS = 2000;

  /**
   * Runs user code on copies of the values. Whatever it throws fails this write alone. A value that
   * is due is absent to the code, and so is absent afterwards too, however the code ends.
   */
  public static Effect of(
      Logic logic, List<? extends Codec<?>> codecs, List<Value> stored, Clock clock) {
    List<Value> values = stored;
    for (int i = 0; i < stored.size(); i++) {
      if (stored.get(i).isDue(clock)) {
        values = new ArrayList<>(values);
        values.set(i, Value.ABSENT);
      }
    }
    boolean nested = UserCode.enter();
    try {
      ScratchCells cells = new ScratchCells(codecs, values, clock);
      Value result = logic.run(cells);
      List<Value> after = new ArrayList<>(values.size());
      for (int i = 0; i < values.size(); i++) {
        after.add(cells.value(i));
      }
      return new Effect(Receipt.Outcome.APPLIED, after, result, null);
    } catch (RefusedException e) {
      return new Effect(
          Receipt.Outcome.REFUSED, values, reason(String.valueOf(e.getMessage())), null);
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

  /** Returns the effect of code that was not run, on these values. */
  public static Effect failed(String why, List<Value> values) {
    return new Effect(Receipt.Outcome.FAILED, values, reason(why), null);
  }

  /** Reads the result of a write that was not applied. */
  public static String reason(Value result) {
    byte[] bytes = result.bytes();
    return bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8);
  }

  private static Value reason(String text) {
    return Value.of(
        text.substring(0, Math.min(text.length(), MAX_REASON_CHARS))
            .getBytes(StandardCharsets.UTF_8));
  }
}
