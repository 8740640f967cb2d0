package dev.leasehold;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The past of a table's keys. Within the time for which it is kept, a key's history holds every
 * applied write exactly once, in its order, and nothing else. Only {@link Table#erase} takes
 * anything out of it.
 *
 * <p>These calls block. They read the store, and own or move no key. One that needs many pages has
 * the table's timeout for each, and throws {@link NotAppliedException} if one does not come.
 */
public interface History<V> {
  /**
   * Has the whole cluster keep this table's history for at least so long. Every write that starts
   * after this returns is recorded, whichever process makes it. A longer time that is set already
   * stays, with a warning in the log, so any build may call this at its start.
   *
   * @throws IllegalArgumentException unless the time is from 1 second to 100 years
   * @throws UnsupportedOperationException if the store cannot keep history
   * @throws NotAppliedException if the store did not answer before anything was sent
   * @throws OutcomeUnknownException if not all of the store has confirmed it in time. It may take
   *     effect even so, also later. Call the exception's {@code retry()} until it returns
   */
  void keepFor(Duration time);

  /**
   * Lowers the time for which this table's history is kept, and drops the older records for good.
   * It changes nothing if none is kept for longer. It has the failures of {@link #keepFor}.
   */
  void shortenTo(Duration time);

  /**
   * Stops keeping this table's history, and drops all of it for good. It has the failures of {@link
   * #keepFor}.
   */
  void discard();

  /** Returns for how long the cluster keeps this table's history, or nothing if it keeps none. */
  Optional<Duration> keptFor();

  /**
   * Reads a key's writes, the newest first. The first page has every write that ended before this
   * call.
   *
   * @param before null for the first page, and then the last one's {@link Listing#next}
   * @param limit the most entries, from 1 to 10,000. Large values make pages shorter.
   * @throws IllegalStateException if the table keeps no history
   */
  Listing<V> list(String key, @Nullable Id before, int limit);

  /**
   * Returns a key as it was at a time. A value whose time to live had run out by then is absent. If
   * the key still holds that value, this removes it, as any read does.
   *
   * @throws IllegalArgumentException if the history does not reach back so far, or the key has been
   *     erased since. The message names the earliest time.
   * @throws IllegalStateException if the table keeps no history
   */
  State<V> at(String key, Instant time);

  /**
   * Returns one write of a key, or nothing if the history does not hold it.
   *
   * @throws IllegalStateException if the table keeps no history
   */
  Optional<Entry<V>> entry(String key, Id id);

  /**
   * Puts a key back to an earlier state, byte for byte, in a write that is itself recorded. The
   * value has its old expiry time. It has the outcomes of any write.
   *
   * @param version the {@link Listing#version} at which the caller looked at the key
   * @return false, with nothing changed, if the key is no longer at that version. A deleted key
   *     whose version has risen with no write still counts as at it.
   * @throws IllegalArgumentException if the state is not one of this key
   * @throws IllegalStateException with nothing changed and the id unused, unless the history shows
   *     that the later writes touched nothing but this key's value: no other key of a transaction,
   *     no sent command and no timer. The message names them.
   * @throws CodecException with nothing changed and the id unused, if the state would set a field
   *     that a running build lacks and that is still held, or if the table's entry shows that no
   *     build could read it
   * @throws UpdateFailedException if its time to live has run out
   */
  boolean restore(String key, State<V> state, long version, @Nullable RequestId id);

  /**
   * As {@link #restore}, whatever else the later writes did. Other keys and all timers stay as they
   * are. So what this key gave, sent or paid for a timer then exists twice, and what it got is
   * gone, until you mend the other side.
   */
  boolean restoreOneSided(String key, State<V> state, long version, @Nullable RequestId id);

  /**
   * Names a write among those of its key, and orders them. Ids skip numbers.
   *
   * @param version the key's version after the write's commit
   * @param index its place among the writes that shared that commit, from 0
   */
  record Id(long version, int index) implements Comparable<Id> {
    /** Checks that neither number is negative. */
    public Id {
      if (version < 0 || index < 0) {
        throw new IllegalArgumentException("No record has the id " + version + "." + index);
      }
    }

    /** Reads what {@link #toString()} wrote, such as {@code 17.0}. */
    public static Id parse(String text) {
      if (!text.matches("[0-9]{1,18}\\.[0-9]{1,9}")) {
        throw new IllegalArgumentException(
            "'" + text + "' is not a record's id; one looks like 17.0");
      }
      int dot = text.indexOf('.');
      return new Id(
          Long.parseLong(text.substring(0, dot)), Integer.parseInt(text.substring(dot + 1)));
    }

    @Override
    public int compareTo(Id other) {
      int byVersion = Long.compare(version, other.version);
      return byVersion != 0 ? byVersion : Integer.compare(index, other.index);
    }

    @Override
    public String toString() {
      return version + "." + index;
    }
  }

  /**
   * One page of a key's writes.
   *
   * @param version the key's version when the page was read. It rises with each commit, also with
   *     that of a refusal.
   * @param since the time from which the history is whole
   * @param next what to pass as {@code before} for older writes, in any process; null at the end
   */
  record Listing<V>(List<Entry<V>> entries, long version, Instant since, @Nullable Id next) {}

  /** One applied write. It may have left the value as it was. */
  interface Entry<V> {
    /** Returns its id. */
    Id id();

    /**
     * Returns when it ran, by its owner's clock as checked against the coordinator's. If the value
     * before it expired while its function ran, this is that moment.
     */
    Instant time();

    /** Returns which call made it. */
    Kind kind();

    /**
     * Returns its caller's request id or the library's own, or nothing for an expiry.
     *
     * <p>It is the same on all keys of a transaction.
     */
    Optional<RequestId> request();

    /** Returns the procedure's name, which is empty unless the kind is {@link Kind#PROCEDURE}. */
    String procedure();

    /** Returns the procedure's version, or 0. */
    int procedureVersion();

    /**
     * Returns the procedure's argument as its codec encoded it, or null if it was null or is not
     * kept. That of a restore says in UTF-8 which state was put back.
     */
    byte @Nullable [] argument();

    /** Returns whether the argument is kept, or why not. */
    ArgumentStatus argumentStatus();

    /** Returns the other keys of its transaction, in its caller's order. */
    List<Partner> partners();

    /** Returns the key before this write. Before an erasure it is shown as absent. */
    State<V> before();

    /** Returns the key after this write. */
    State<V> after();
  }

  /** A key at one point of its history. */
  interface State<V> {
    /**
     * Decodes the value, or returns null if the key was absent.
     *
     * @throws CodecException if this build cannot decode those bytes
     */
    @Nullable V value();

    /** Returns the value as its codec encoded it, or null if the key was absent. */
    byte @Nullable [] bytes();

    /** Returns when that value was to expire, or nothing if it was permanent. */
    Optional<Instant> expiresAt();

    /** Whether the write with this id came after this state. */
    boolean precedes(Id id);
  }

  /**
   * Another key of a transaction.
   *
   * @param version the {@link Id#version} of the same transaction in that key's history
   */
  record Partner(String table, String key, long version) {
    @Override
    public String toString() {
      return table + "/" + key;
    }
  }

  /** The calls that write. The ordinals are stored. */
  enum Kind {
    /** A {@code put}, or one key of a {@code putAll}. */
    PUT,
    /** A {@code delete}. */
    DELETE,
    /** A {@code compareAndSet} or {@code putIfAbsent} that returned true. */
    COMPARE_AND_SET,
    /** An {@code update}. */
    UPDATE,
    /**
     * A command, a transfer or a transaction. The end of a timer whose command has refused shows as
     * the procedure {@code leasehold.timer-refused}, and {@link Timers#cancel} as {@code
     * leasehold.timer-cancelled}. Their argument is the timer's name in UTF-8.
     */
    PROCEDURE,
    /** The removal of a value whose time to live had run out. */
    EXPIRE,
    /** An {@code erase}. The key's history starts anew with it. */
    ERASE,
    /** A {@link History#restore}, or an operator's repair with {@code --if-version}. */
    RESTORE
  }

  /** What has become of a write's argument. The ordinals are stored. */
  enum ArgumentStatus {
    /** It is in the record, if there was one. */
    KEPT,
    /** Another key of the transaction has been erased. */
    ERASED,
    /** Counted once for each key of its transaction, it passed {@link Limits#MAX_VALUE_BYTES}. */
    TOO_LARGE
  }
}
