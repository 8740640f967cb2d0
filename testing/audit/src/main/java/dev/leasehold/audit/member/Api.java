package dev.leasehold.audit.member;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transfer;
import dev.leasehold.audit.member.Game.Order;
import dev.leasehold.audit.member.Game.Saved;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Purse;
import dev.leasehold.audit.record.Request;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a request into a call of the public API, and its result into the text that is recorded. */
final class Api {
  /** The units to which a time may be cut or rounded. */
  private static final List<Long> COLUMN_MILLIS = List.of(10L, 100L, 1000L);

  private final Leasehold leasehold;
  private final Table<Saved> purses;
  private final List<Table<String>> slotTables;

  Api(Leasehold leasehold) {
    this.leasehold = leasehold;
    purses = leasehold.table("purses", Codecs.json(Saved.class));
    // A put of JSON takes another path than a put of any other value.
    slotTables =
        List.of(
            leasehold.table("slots", Codecs.string()),
            leasehold.table("json-slots", Codecs.json(String.class)));
  }

  /** Earlier releases have another {@code update}, whose retries this one cannot compare. */
  private static Kind kindOf(Request request) {
    return request.kind() == Kind.UPDATE && Boolean.getBoolean(Member.UPGRADES)
        ? Kind.COMMAND
        : request.kind();
  }

  CompletableFuture<String> callAsync(Request request) {
    String key = names(request).get(0);
    Order order = new Order(request.number(), request.world(), request.keys());
    Table<String> slots = slots(request);
    RequestId id = id(request);
    return switch (kindOf(request)) {
      case GET -> purses.async().get(key).thenApply(purse -> show(order, purse));
      case GET_ALL -> purses.async().getAll(names(request)).thenApply(all -> showAll(order, all));
      case SNAPSHOT -> leasehold.transactAsync(Game.SNAPSHOT, keys(request), order);
      case PREFER -> purses.async().prefer(key).thenApply(done -> "");
      case RELEASE -> purses.async().release(key).thenApply(done -> "");
      case COMMAND, REUSED_ID, OLD_ID -> purses.async().apply(key, Game.TOUCH, order, id);
      case UPDATE ->
          purses
              .async()
              .update(key, "touch", purse -> Game.touch(purse, order), id)
              .thenApply(purse -> show(order, purse));
      case TRANSFER, THROW ->
          leasehold.transactAsync(
              transfer(request), purses.key(key), keys(request).get(1), order, id);
      case MARKET -> leasehold.transactAsync(Game.MARKET, keys(request), order, id);
      case SLOT_GET -> slots.async().get(key).thenApply(value -> stampOf(order, value));
      case SLOT_RELEASE -> slots.async().release(key).thenApply(done -> "");
      case PUT -> slots.async().put(key, value(order, request.number()), id).thenApply(done -> "");
      case PUT_IF_ABSENT ->
          slots
              .async()
              .putIfAbsent(key, value(order, request.number()), id)
              .thenApply(Api::require);
      case DELETE -> slots.async().delete(key, id).thenApply(done -> "");
      case COMPARE_AND_SET ->
          slots
              .async()
              .compareAndSet(
                  key, expected(order, request.expected()), value(order, request.number()), id)
              .thenApply(Api::require);
    };
  }

  String callBlocking(Request request) {
    String key = names(request).get(0);
    Order order = new Order(request.number(), request.world(), request.keys());
    Table<String> slots = slots(request);
    RequestId id = id(request);
    return switch (kindOf(request)) {
      case GET -> show(order, purses.get(key));
      case GET_ALL -> showAll(order, purses.getAll(names(request)));
      case SNAPSHOT -> leasehold.transact(Game.SNAPSHOT, keys(request), order);
      case PREFER -> run(() -> purses.prefer(key));
      case RELEASE -> run(() -> purses.release(key));
      case COMMAND, REUSED_ID, OLD_ID -> purses.apply(key, Game.TOUCH, order, id);
      case UPDATE ->
          show(order, purses.update(key, "touch", purse -> Game.touch(purse, order), id));
      case TRANSFER, THROW ->
          leasehold.transact(transfer(request), purses.key(key), keys(request).get(1), order, id);
      case MARKET -> leasehold.transact(Game.MARKET, keys(request), order, id);
      case SLOT_GET -> stampOf(order, slots.get(key));
      case SLOT_RELEASE -> run(() -> slots.release(key));
      case PUT -> run(() -> slots.put(key, value(order, request.number()), id));
      case PUT_IF_ABSENT -> require(slots.putIfAbsent(key, value(order, request.number()), id));
      case DELETE -> run(() -> slots.delete(key, id));
      case COMPARE_AND_SET ->
          require(
              slots.compareAndSet(
                  key, expected(order, request.expected()), value(order, request.number()), id));
    };
  }

  private Table<String> slots(Request request) {
    return slotTables.get(request.keys()[0] % slotTables.size());
  }

  private List<TableKey<Saved>> keys(Request request) {
    return names(request).stream().map(purses::key).toList();
  }

  private static List<String> names(Request request) {
    return Arrays.stream(request.keys()).mapToObj(key -> name(request.world(), key)).toList();
  }

  private static String name(int world, int key) {
    return world + "/" + key;
  }

  /** Half of the tries under a caller's id have its time as a column gave it back. */
  private static @Nullable RequestId id(Request request) {
    RequestId id = request.hasId() ? RequestId.parse(request.id()) : null;
    if (id == null || id.generated() || ThreadLocalRandom.current().nextBoolean()) {
      return id;
    }
    int column = Math.floorMod(id.name().hashCode(), 2 * COLUMN_MILLIS.size());
    long unit = COLUMN_MILLIS.get(column / 2);
    long millis = (id.issuedAtMillis() + (column % 2) * unit / 2) / unit * unit;
    return RequestId.of(id.name(), Instant.ofEpochMilli(millis));
  }

  private static Transfer<Saved, Saved, Order, String> transfer(Request request) {
    return request.kind() == Kind.THROW ? Game.THROW : Game.PAY;
  }

  private static String show(Order order, @Nullable Saved saved) {
    return order.open(0, saved).toString();
  }

  private static String showAll(Order order, Map<String, Saved> found) {
    return Purse.show(
        IntStream.range(0, order.keys().length)
            .mapToObj(i -> order.open(i, found.get(name(order.world(), order.keys()[i]))))
            .toList());
  }

  /** A slot's value is its stamp and padding. */
  private static String value(Order order, long stamp) {
    Ballast ballast = Ballast.of(order.world(), order.keys()[0], stamp);
    return ballast.front() + ":" + stamp + ":" + ballast.back();
  }

  private static @Nullable String expected(Order order, long stamp) {
    return stamp == 0 ? null : value(order, stamp);
  }

  private static String stampOf(Order order, @Nullable String value) {
    if (value == null) {
      return "0";
    }
    String[] parts = value.split(":", 3);
    new Ballast(parts[0], parts[2]).check(order.world(), order.keys()[0], Long.parseLong(parts[1]));
    return parts[1];
  }

  private static String require(boolean applied) {
    if (!applied) {
      throw new RefusedException("");
    }
    return "";
  }

  private static String run(Runnable call) {
    call.run();
    return "";
  }
}
