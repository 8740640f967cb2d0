package dev.leasehold.internal.call;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Cause;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a write does, in the forms in which it can be done. The owner is asked for a {@link #plain}
 * write, or else to run a {@link #procedure}. If there is neither, or the owner lacks the
 * procedure, the caller runs the {@link #logic} itself.
 *
 * @param codec of the first key's table
 * @param argument of the procedure, or whatever else the write carries
 * @param ifApplied its result whenever it is applied; null if that depends on the value
 * @param ifRefused its result when it is refused; null if the caller gets an exception
 * @param livesMillis empty, or each key's time to live, of which some may be 0
 * @param cause what the keys' histories call it if the caller runs it
 */
public record Change(
    List<Key> keys,
    Codec<?> codec,
    Stamp stamp,
    Ask.@Nullable Write plain,
    @Nullable Signature procedure,
    Value argument,
    @Nullable Logic logic,
    @Nullable Value ifApplied,
    @Nullable Value ifRefused,
    List<Long> livesMillis,
    Cause cause) {

  /** Sets or deletes a value, whatever the key holds. */
  public static Change setting(Key key, Codec<?> codec, Stamp stamp, Value value) {
    Cause cause = value.bytes() == null ? Cause.DELETE : Cause.PUT;
    Ask.Swap swap =
        new Ask.Swap(stamp, 0, false, Receipt.Outcome.APPLIED, value, Value.ABSENT, cause);
    return new Change(
        List.of(key), codec, stamp, swap, null, value, null, Value.ABSENT, null, List.of(), cause);
  }

  /** Changes a timer alone. To the key's value it is a write that was refused. */
  public static Change intending(Key key, Stamp stamp, Intent intent) {
    Value none = Value.ABSENT;
    Ask.Swap swap =
        new Ask.Swap(
            stamp,
            0,
            false,
            Receipt.Outcome.REFUSED,
            none,
            none,
            Cause.UPDATE,
            List.of(intent),
            false);
    return new Change(
        List.of(key),
        Codecs.bytes(),
        stamp,
        swap,
        null,
        none,
        null,
        none,
        none,
        List.of(),
        swap.cause());
  }

  public static Change erasing(Key key, Codec<?> codec, Stamp stamp) {
    return new Change(
        List.of(key),
        codec,
        stamp,
        new Ask.Erase(stamp),
        null,
        Value.ABSENT,
        null,
        Value.ABSENT,
        null,
        List.of(),
        Cause.ERASE);
  }

  public static Change restoring(Key key, Codec<?> codec, Ask.Restore ask) {
    return new Change(
        List.of(key),
        codec,
        ask.stamp(),
        ask,
        null,
        ask.value(),
        null,
        null,
        Puts.NO,
        List.of(),
        ask.cause());
  }

  /**
   * Runs code, at the owner if it has {@code procedure}. It is an update unless {@link #by}
   * follows.
   */
  public static Change running(
      List<Key> keys,
      Codec<?> codec,
      Stamp stamp,
      @Nullable Signature procedure,
      Value argument,
      Logic logic) {
    return new Change(
        keys, codec, stamp, null, procedure, argument, logic, null, null, List.of(), Cause.UPDATE);
  }

  /** Returns this change with another stamp. */
  public Change under(Stamp other) {
    return new Change(
        keys,
        codec,
        other,
        plain == null ? null : restamped(plain, other),
        procedure,
        argument,
        logic,
        ifApplied,
        ifRefused,
        livesMillis,
        cause);
  }

  private static Ask.Write restamped(Ask.Write ask, Stamp other) {
    if (ask instanceof Ask.Swap swap) {
      return new Ask.Swap(
          other,
          swap.after(),
          swap.endsReservation(),
          swap.outcome(),
          swap.value(),
          swap.result(),
          swap.cause(),
          swap.intents(),
          swap.foundAlive());
    } else if (ask instanceof Ask.Restore restore) {
      return new Ask.Restore(other, restore.version(), restore.value(), restore.state());
    } else if (ask instanceof Ask.Erase) {
      return new Ask.Erase(other);
    }
    throw new IllegalArgumentException(ask + " is no plain write");
  }

  /** Returns this change with another cause. */
  public Change by(Cause call) {
    return new Change(
        keys,
        codec,
        stamp,
        plain,
        procedure,
        argument,
        logic,
        ifApplied,
        ifRefused,
        livesMillis,
        call);
  }

  /** Returns this change, as one whose outcome alone tells its result. */
  public Change resulting(@Nullable Value applied, @Nullable Value refused) {
    return new Change(
        keys,
        codec,
        stamp,
        plain,
        procedure,
        argument,
        logic,
        applied,
        refused,
        livesMillis,
        cause);
  }

  /** Returns this change, as one whose failure for an unknown field is its outcome. */
  Change conclusive() {
    Logic tentative = Objects.requireNonNull(logic);
    Logic last =
        cells -> {
          cells.markLastTry();
          return tentative.run(cells);
        };
    return new Change(
        keys,
        codec,
        stamp,
        plain,
        procedure,
        argument,
        last,
        ifApplied,
        ifRefused,
        livesMillis,
        cause);
  }

  /** Returns this change with times to live. */
  public Change living(List<Long> lives) {
    Logic living = logic == null ? null : logic.living(lives);
    return new Change(
        keys, codec, stamp, plain, procedure, argument, living, ifApplied, ifRefused, lives, cause);
  }
}
