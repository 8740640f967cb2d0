package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.Command;
import dev.leasehold.Limits;
import dev.leasehold.Topic;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a procedure is told besides its values, and the {@link Intent}s that it makes.
 */
final class RunContext {
  private static final Instant LATEST = Instant.parse("9999-12-31T23:59:59Z");

  /** What the values of the largest transaction take in a commit that records their history. */
  static final int MOST_COMMIT_BYTES = 3 * Limits.MAX_TRANSACTION_BYTES;

  static final String LEGENDS_TOO_LARGE =
      "With the legends of its events and timers, this run's commit would pass "
          + MOST_COMMIT_BYTES
          + " bytes. Make fewer of them in one run";

  private final List<Key> keys;
  private final Clock clock;
  private final ScratchCells cells;
  private long earliestMillis = Long.MIN_VALUE;
  private @Nullable Instant now;
  private List<Intent> intents = List.of();
  private long bytes;
  private long legendBytes;

  RunContext(List<Key> keys, Clock clock, ScratchCells cells) {
    this.cells = cells;
    this.keys = keys;
    this.clock = clock;
  }

  Key key(int cell) {
    return keys.get(cell);
  }

  /** Another member has found a timer due, and its command must not be told otherwise here. */
  void notBefore(long millis) {
    earliestMillis = millis;
  }

  Instant now() {
    if (now == null) {
      now = Instant.ofEpochMilli(Math.max(earliestMillis, clock.historyMillis()));
    }
    return now;
  }

  List<Intent> intents() {
    return intents;
  }

  <A> void schedule(int cell, String name, Instant time, Command<?, A, ?> command, A argument) {
    setTimer(cell, key(cell), checkName(name), roundedUp(time), command, argument);
  }

  void cancel(int cell, String name) {
    add(new Intent.CancelTimer(cell, checkName(name)));
  }

  <A> void send(int cell, String table, String key, Command<?, A, ?> command, A argument) {
    Key target = new Key(TableNames.check(table), Text.check("A key", key, Limits.MAX_KEY_BYTES));
    setTimer(cell, target, "", roundedUp(now()), command, argument);
  }

  <E> void emit(int cell, Topic<E> topic, E event) {
    Value encoded = ScratchCells.encodePayload(topic.codec(), event);
    Subject subject = Subject.topic(topic.name());
    // This comes first, since the entry may learn the fields at any moment.
    boolean isChecked = cells.knowsVersion0(subject, topic.codec());
    encoded = cells.asStored(subject, topic.codec(), encoded);
    Value sealed = seal(topic.codec(), event, encoded);
    sealed = isChecked ? cells.vouchFor(sealed) : sealed;
    boolean isJson = VersionedCodec.plainOf(topic.codec()) instanceof JsonCodec;
    byte[] bytes = (isJson ? sealed : cells.shield(sealed)).bytes();
    Objects.requireNonNull(bytes, "An event must not be null");
    add(new Intent.Emit(cell, topic.name(), bytes));
  }

  private <A> void setTimer(
      int cell, Key target, String name, long dueMillis, Command<?, A, ?> command, A argument) {
    Text.check("A procedure's name", command.name(), Limits.MAX_NAME_BYTES);
    Value encoded = ScratchCells.encodePayload(command.argument(), argument);
    if (encoded.size() > Limits.MAX_TIMER_ARGUMENT_BYTES) {
      encoded = Value.encode(command.argument(), argument); // It may fit without its defaults.
    }
    encoded = cells.asStored(Subject.timers(command), command.argument(), encoded);
    if (encoded.size() > Limits.MAX_TIMER_ARGUMENT_BYTES) {
      throw new IllegalArgumentException(
          "A timer's argument may hold at most %d bytes, not %d"
              .formatted(Limits.MAX_TIMER_ARGUMENT_BYTES, encoded.size()));
    }
    Key sender = name.isEmpty() ? key(cell) : null;
    Value sealed = seal(command.argument(), argument, encoded);
    byte[] body = new TimerBody(command.version(), dueMillis, sealed, sender, "").toBytes();
    add(new Intent.SetTimer(cell, target, name, dueMillis, 0, command.name(), body));
  }

  long legendBytes() {
    return legendBytes;
  }

  /** Defaults that are spelt out count as a part of the legend. */
  private <T> Value seal(Codec<T> codec, @Nullable T payload, Value encoded) {
    Value sealed = cells.seal(codec, encoded);
    int own =
        payload != null && codec instanceof JsonCodec<T> json && !json.writesPayloadsAlike()
            ? json.write(payload).length
            : encoded.size();
    addLegends(sealed.size() - Math.min(own, encoded.size()));
    return sealed;
  }

  void addLegends(long more) {
    if (legendBytes + more > MOST_COMMIT_BYTES) {
      throw new IllegalStateException(LEGENDS_TOO_LARGE);
    }
    legendBytes += more;
  }

  void add(Intent intent) {
    long total = bytes + intent.bytes();
    if (intents.size() == Limits.MAX_EFFECTS || total - legendBytes > Limits.MAX_EFFECT_BYTES) {
      throw new IllegalStateException(
          "One run of a procedure may schedule, cancel, send and emit at most %d times, and %d bytes"
              .formatted(Limits.MAX_EFFECTS, Limits.MAX_EFFECT_BYTES));
    }
    if (intents.isEmpty()) {
      intents = new ArrayList<>(2);
    }
    intents.add(intent);
    bytes = total;
  }

  private static String checkName(String name) {
    return Text.check("A timer's name", name, Limits.MAX_NAME_BYTES);
  }

  /** Cutting off a part of a millisecond would let the timer run early by that much. */
  private static long roundedUp(Instant time) {
    if (time.isAfter(LATEST)) {
      throw new IllegalArgumentException(
          "A timer's time must be no later than " + LATEST + ", not " + time);
    }
    return time.isBefore(Instant.EPOCH) ? 0 : time.plusNanos(999_999).toEpochMilli();
  }
}
