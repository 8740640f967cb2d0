package dev.leasehold;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This process's membership of a cluster. Start one for each process, share it between threads, and
 * close it on shutdown.
 *
 * <p>A write ends in one of these ways: it returns (applied and durable), or it throws {@link
 * RefusedException}, {@link UpdateFailedException}, {@link NotAppliedException} or {@link
 * OutcomeUnknownException}. Only the last leaves open whether it happened. A retry can also throw
 * {@link AlreadyAppliedException}, {@link RequestIdReusedException} or {@link
 * UnverifiedRetryException}, which say that its id has run. A first call throws {@link
 * AlreadyAppliedException} if it took effect and this build cannot decode its result. A value or an
 * argument that cannot be encoded throws {@link CodecException}, and changes nothing. An argument
 * past one of the {@link Limits} throws {@link IllegalArgumentException} at once, from asynchronous
 * calls too.
 */
public interface Leasehold extends AutoCloseable {
  /** Returns a builder with safe defaults. Only the coordinators' addresses are required. */
  static LeaseholdBuilder builder() {
    return new LeaseholdBuilder();
  }

  /**
   * Opens a table. Tables need no creating.
   *
   * <p>The first time that a member opens one, it checks the {@linkplain Codec#kind kind} of the
   * codec, and a JSON codec's fields, against those of the table's other builds. If the cluster
   * does not answer within the timeout, this returns. A JSON table's calls then wait for the check.
   * Any other's go ahead, and throw {@link CodecException} once it has failed.
   *
   * @throws CodecException if the table has another kind of codec, or if this build and another
   *     would take the same JSON in different senses
   * @throws IllegalArgumentException if this process has opened the table with another codec
   * @throws IllegalStateException if it has opened {@link Limits#MAX_TABLES} others
   */
  <V> Table<V> table(String name, Codec<V> codec);

  /** Returns the tables that this process has opened so far, each with its codec, by name. */
  Map<String, Codec<?>> tables();

  /**
   * Returns the procedures that this process has {@linkplain LeaseholdBuilder#register registered}.
   */
  List<Procedure<?, ?>> procedures();

  /**
   * Returns a view of this member whose calls, and those of the tables that it opens, wait for at
   * most this long. It is cheap to make, and closing it closes the member.
   *
   * @throws IllegalArgumentException unless the timeout is from 100 ms to 5 minutes
   */
  Leasehold withTimeout(Duration timeout);

  /**
   * Returns a view of this member whose transactions and tables {@linkplain Table#failFast fail
   * fast}. Closing it closes the member.
   */
  Leasehold failFast();

  /**
   * Returns a view of this member whose transactions and tables {@linkplain Table#withPriority have
   * this priority}. Closing it closes the member.
   */
  Leasehold withPriority(Priority priority);

  /**
   * Changes two keys, whole or not at all.
   *
   * @param id makes a retry safe through any process; null if the caller has none
   * @throws IllegalArgumentException if both are the same key
   */
  <X, Y, A, R> R transact(
      Transfer<X, Y, A, R> transfer,
      TableKey<X> first,
      TableKey<Y> second,
      A argument,
      @Nullable RequestId id);

  /** Changes two keys, whole or not at all. */
  default <X, Y, A, R> R transact(
      Transfer<X, Y, A, R> transfer, TableKey<X> first, TableKey<Y> second, A argument) {
    return transact(transfer, first, second, argument, null);
  }

  /**
   * Reads or changes up to {@link Limits#MAX_TRANSACTION_KEYS} keys, whole or not at all.
   *
   * @param id makes a retry safe through any process; null if the caller has none
   * @throws IllegalArgumentException if a key is listed twice
   */
  <A, R> R transact(
      Transaction<A, R> transaction,
      List<? extends TableKey<?>> keys,
      A argument,
      @Nullable RequestId id);

  /** Reads or changes several keys, whole or not at all. */
  default <A, R> R transact(
      Transaction<A, R> transaction, List<? extends TableKey<?>> keys, A argument) {
    return transact(transaction, keys, argument, null);
  }

  /**
   * The asynchronous form of {@link #transact(Transfer, TableKey, TableKey, Object, RequestId)}.
   */
  <X, Y, A, R> CompletableFuture<R> transactAsync(
      Transfer<X, Y, A, R> transfer,
      TableKey<X> first,
      TableKey<Y> second,
      A argument,
      @Nullable RequestId id);

  /** The asynchronous form of {@link #transact(Transfer, TableKey, TableKey, Object)}. */
  default <X, Y, A, R> CompletableFuture<R> transactAsync(
      Transfer<X, Y, A, R> transfer, TableKey<X> first, TableKey<Y> second, A argument) {
    return transactAsync(transfer, first, second, argument, null);
  }

  /** The asynchronous form of {@link #transact(Transaction, List, Object, RequestId)}. */
  <A, R> CompletableFuture<R> transactAsync(
      Transaction<A, R> transaction,
      List<? extends TableKey<?>> keys,
      A argument,
      @Nullable RequestId id);

  /** The asynchronous form of {@link #transact(Transaction, List, Object)}. */
  default <A, R> CompletableFuture<R> transactAsync(
      Transaction<A, R> transaction, List<? extends TableKey<?>> keys, A argument) {
    return transactAsync(transaction, keys, argument, null);
  }

  /**
   * Says what became of a request, without running it or moving its keys. A read that begins after
   * it has said {@link RequestOutcome#APPLIED} shows the request's effect.
   *
   * @param keys all of the keys of the request's call
   * @throws NotAppliedException if no answer came in time
   */
  RequestOutcome outcomeOf(RequestId id, TableKey<?>... keys);

  /** The asynchronous form of {@link #outcomeOf}. */
  CompletableFuture<RequestOutcome> outcomeOfAsync(RequestId id, TableKey<?>... keys);

  /**
   * Whether this process holds a valid lease now. An outage of the coordinator makes it false in
   * every process while most calls still work, so a readiness probe should not rest on it alone.
   */
  boolean isReady();

  /**
   * Whether this member can do its work without a restart. It cannot while its engine has stood
   * still for seconds, or while eight functions have not returned; the log names each of those. Nor
   * can it once it finds that {@code trust-disk} has run while it was paused or cut off. Suits a
   * liveness probe: an outage of the servers does not make it false.
   */
  boolean isLive();

  /**
   * Returns a sentence for each thing that is wrong with this member now: it is not live, the store
   * does not answer it, or it reaches a leader only through a follower. Show them in a health
   * check. The command {@code status} prints the same, and their wording may change.
   */
  List<String> problems();

  /**
   * Returns when this process's TLS certificate expires; see {@link Security#certificateExpiry}.
   */
  Optional<Instant> certificateExpiry();

  /** Returns the cluster's waiting timers. */
  Timers timers();

  /** Returns the feed of a topic's {@linkplain Cell#emit events}. It is cheap to make. */
  <E> Feed<Feed.Event<E>> events(Topic<E> topic);

  /** Returns this process's counters. */
  Stats stats();

  /** Returns how many of this member's writes a codec has refused, and why the last one was. */
  UnwritableValues unwritable();

  /** Adds a listener to every later call of this member and its views, unless it has an equal. */
  void onCall(CallListener listener);

  /** Finishes the calls in flight and gives up every key, so that nobody waits for the lease. */
  @Override
  void close();
}
