package dev.leasehold.internal.api;

import dev.leasehold.Codecs;
import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.RequestId;
import dev.leasehold.Timers;
import dev.leasehold.internal.call.Change;
import dev.leasehold.internal.call.TimerListCall;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.TimerBody;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks and makes the calls of {@link Timers}. */
final class ClusterTimers implements Timers {
  /** What the messages about a listing of all keys name. */
  static final Key ALL = new Key("leasehold.timers", "*");

  private final Gate gate;
  private final OpenSchemas schemas;

  ClusterTimers(Gate gate, OpenSchemas schemas) {
    this.schemas = schemas;
    this.gate = gate;
  }

  @Override
  public Page<Timers.Entry> of(String table, String key, @Nullable String after, int limit) {
    Key checked = key(table, key);
    return list(checked, new TimerQuery.OfKey(checked, cursor(after), limit));
  }

  @Override
  public Page<Timers.Entry> waiting(@Nullable String after, int limit) {
    return queue(false, after, limit);
  }

  @Override
  public Page<Timers.Entry> failing(@Nullable String after, int limit) {
    return queue(true, after, limit);
  }

  @Override
  public void cancel(String table, String key, String name, @Nullable RequestId id) {
    Key checked = key(table, key);
    Intent cancel =
        new Intent.CancelTimer(0, Text.check("A timer's name", name, Limits.MAX_NAME_BYTES));
    Value named = Value.of(name.getBytes(StandardCharsets.UTF_8));
    Arguments arguments =
        new Arguments("=cancel", List.of(checked), Codecs.bytes(), List.of(named), List.of());
    Change change = Change.intending(checked, gate.stamp(id, arguments), cancel);
    gate.await(
        PreparedWrite.<@Nullable Void>of(
            gate, "cancelTimer", "", change, arguments, result -> null));
  }

  private Page<Timers.Entry> queue(boolean failing, @Nullable String after, int limit) {
    return list(
        ALL, new TimerQuery.Due(failing, 0, RangeMap.SPACE, Long.MAX_VALUE, cursor(after), limit));
  }

  private Page<Timers.Entry> list(Key key, TimerQuery query) {
    return gate.await(
        new PreparedCall<TimerQuery.Page, Page<Timers.Entry>>(
            key.table(),
            "timers",
            (router, done) -> new TimerListCall(router, key, query, done),
            page ->
                new Page<>(
                    page.timers().stream().map(this::shown).toList(),
                    page.next() == null ? null : text(page.next()))));
  }

  /** A store trusts its cursors, so the text has a checksum, by which any other is refused here. */
  private static String text(byte[] cursor) {
    return HexFormat.of().formatHex(cursor) + HexFormat.of().toHexDigits(Arrays.hashCode(cursor));
  }

  private static byte @Nullable [] cursor(@Nullable String text) {
    if (text == null) {
      return null;
    } else if (text.matches("([0-9a-f]{2}){4,}+")) {
      byte[] cursor = HexFormat.of().parseHex(text, 0, text.length() - 2 * Integer.BYTES);
      if (text(cursor).equals(text)) {
        return cursor;
      }
    }
    throw new IllegalArgumentException("'" + text + "' is not the next() of a page of timers");
  }

  private static Key key(String table, String key) {
    return new Key(
        Text.check("A table's name", table, Limits.MAX_NAME_BYTES),
        Text.check("A key", key, Limits.MAX_KEY_BYTES));
  }

  private Timers.Entry shown(Timer timer) {
    TimerBody body = TimerBody.of(timer.body());
    return new Timers.Entry(
        timer.key().table(),
        timer.key().name(),
        timer.name(),
        Instant.ofEpochMilli(body.setForMillis()),
        Instant.ofEpochMilli(timer.dueMillis()),
        timer.command(),
        body.version(),
        new PastSource(gate, schemas, Source.NO_TABLE, () -> "a timer's argument at " + timer.key())
            .show(body.argument()),
        body.sender() == null ? null : body.sender().toString(),
        timer.failures(),
        body.problem());
  }
}
