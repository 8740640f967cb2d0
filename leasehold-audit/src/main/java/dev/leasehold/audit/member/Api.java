package dev.leasehold.audit.member;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transfer;
import dev.leasehold.audit.member.Game.Order;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Purse;
import dev.leasehold.audit.record.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a request into a call of the public API, and its result into the text that is recorded. */
final class Api {
  private final Leasehold leasehold;
  private final Table<Purse> purses;
  private final Table<String> slots;

  Api(Leasehold leasehold) {
    this.leasehold = leasehold;
    purses = leasehold.table("purses", Codecs.json(Purse.class));
    slots = leasehold.table("slots", Codecs.string());
  }

  CompletableFuture<String> callAsync(Request request) {
    String key = names(request).get(0);
    Order order = new Order(request.number(), request.keys());
    RequestId id = id(request);
    return switch (request.kind()) {
      case GET -> purses.async().get(key).thenApply(purse -> show(request, purse));
      case GET_ALL -> purses.async().getAll(names(request)).thenApply(all -> showAll(request, all));
      case SNAPSHOT -> leasehold.transactAsync(Game.SNAPSHOT, keys(request), order);
      case PREFER -> purses.async().prefer(key).thenApply(done -> "");
      case RELEASE -> purses.async().release(key).thenApply(done -> "");
      case COMMAND, REUSED_ID, OLD_ID -> purses.async().apply(key, Game.TOUCH, order, id);
      case UPDATE ->
          purses
              .async()
              .update(key, purse -> Game.touch(purse, order), id)
              .thenApply(purse -> show(request, purse));
      case TRANSFER, THROW ->
          leasehold.transactAsync(
              transfer(request), purses.key(key), keys(request).get(1), order, id);
      case MARKET -> leasehold.transactAsync(Game.MARKET, keys(request), order, id);
      case SLOT_GET -> slots.async().get(key).thenApply(Api::stampOf);
      case PUT -> slots.async().put(key, value(request.number()), id).thenApply(done -> "");
      case PUT_IF_ABSENT ->
          slots.async().putIfAbsent(key, value(request.number()), id).thenApply(Api::require);
      case DELETE -> slots.async().delete(key, id).thenApply(done -> "");
      case COMPARE_AND_SET ->
          slots
              .async()
              .compareAndSet(key, expected(request), value(request.number()), id)
              .thenApply(Api::require);
    };
  }

  String callBlocking(Request request) {
    String key = names(request).get(0);
    Order order = new Order(request.number(), request.keys());
    RequestId id = id(request);
    return switch (request.kind()) {
      case GET -> show(request, purses.get(key));
      case GET_ALL -> showAll(request, purses.getAll(names(request)));
      case SNAPSHOT -> leasehold.transact(Game.SNAPSHOT, keys(request), order);
      case PREFER -> run(() -> purses.prefer(key));
      case RELEASE -> run(() -> purses.release(key));
      case COMMAND, REUSED_ID, OLD_ID -> purses.apply(key, Game.TOUCH, order, id);
      case UPDATE -> show(request, purses.update(key, purse -> Game.touch(purse, order), id));
      case TRANSFER, THROW ->
          leasehold.transact(transfer(request), purses.key(key), keys(request).get(1), order, id);
      case MARKET -> leasehold.transact(Game.MARKET, keys(request), order, id);
      case SLOT_GET -> stampOf(slots.get(key));
      case PUT -> run(() -> slots.put(key, value(request.number()), id));
      case PUT_IF_ABSENT -> require(slots.putIfAbsent(key, value(request.number()), id));
      case DELETE -> run(() -> slots.delete(key, id));
      case COMPARE_AND_SET ->
          require(slots.compareAndSet(key, expected(request), value(request.number()), id));
    };
  }

  private List<TableKey<Purse>> keys(Request request) {
    return names(request).stream().map(purses::key).toList();
  }

  private static List<String> names(Request request) {
    return Arrays.stream(request.keys()).mapToObj(key -> name(request, key)).toList();
  }

  private static String name(Request request, int key) {
    return request.world() + "/" + key;
  }

  private static @Nullable RequestId id(Request request) {
    return request.hasId() ? RequestId.parse(request.id()) : null;
  }

  private static Transfer<Purse, Purse, Order, String> transfer(Request request) {
    return request.kind() == Kind.THROW ? Game.THROW : Game.PAY;
  }

  private static String show(Request request, @Nullable Purse purse) {
    return Game.orInitial(purse, request.keys()[0]).toString();
  }

  private static String showAll(Request request, Map<String, Purse> found) {
    return Purse.show(
        Arrays.stream(request.keys())
            .mapToObj(key -> Game.orInitial(found.get(name(request, key)), key))
            .toList());
  }

  /** A slot's value is its stamp and padding, which is now and then large. */
  private static String value(long stamp) {
    return stamp + ":" + "x".repeat(stamp % 499 == 0 ? 100_000 : (int) (stamp % 300));
  }

  private static @Nullable String expected(Request request) {
    return request.expected() == 0 ? null : value(request.expected());
  }

  private static String stampOf(@Nullable String value) {
    if (value == null) {
      return "0";
    }
    String stamp = value.substring(0, value.indexOf(':'));
    if (!value.equals(value(Long.parseLong(stamp)))) {
      throw new AssertionError("the value of " + stamp + " came back damaged");
    }
    return stamp;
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
