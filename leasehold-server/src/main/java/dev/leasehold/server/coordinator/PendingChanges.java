package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A partition leader's grants and releases that have not been applied: one for each key at most.
 */
final class PendingChanges {
  private static final int MAX_CHANGES_PER_ENTRY = 2048;

  /** The most requests that are in the log or behind one that is. */
  private static final int MAX_UNANSWERED = 65_536;

  private final Env env;
  private final long mostBytes;
  private final Predicate<Key> awaited;
  private final Consumer<List<Change>> append;
  private final Map<Key, Change> changing = new HashMap<>();
  private List<Change> batch = new ArrayList<>();
  private int unanswered;
  private long bytes;

  record Ask(Caller caller, Message body) {}

  /** A request that is in the log, and those for the same key that came after it. */
  static final class Change {
    final Key key;
    final Ask ask;
    List<Ask> behind = List.of();

    Change(Key key, Ask ask) {
      this.key = key;
      this.ask = ask;
    }
  }

  /**
   * Starts with none.
   *
   * @param awaited whether others wait for a key, so that it may have been recalled
   * @param append puts a batch in the log as one entry
   */
  PendingChanges(Env env, long mostBytes, Predicate<Key> awaited, Consumer<List<Change>> append) {
    this.env = env;
    this.mostBytes = mostBytes;
    this.awaited = awaited;
    this.append = append;
  }

  boolean has(Key key) {
    return changing.containsKey(key);
  }

  /** Returns whether the key has a change, in which case the request has been dealt with. */
  boolean queuedBehindChange(Key key, Caller caller, Message body) {
    Change change = changing.get(key);
    if (change == null) {
      return false;
    }
    Ask ask = new Ask(caller, body);
    if (!change.ask.equals(ask) && !change.behind.contains(ask) && admit(key, caller)) {
      if (change.behind.isEmpty()) {
        change.behind = new ArrayList<>();
      }
      change.behind.add(ask);
    }
    return true;
  }

  void propose(Key key, Caller caller, Message body) {
    if (admit(key, caller)) {
      Change change = new Change(key, new Ask(caller, body));
      changing.put(key, change);
      batch.add(change);
      if (batch.size() == MAX_CHANGES_PER_ENTRY) {
        flush();
      }
    }
  }

  void flush() {
    if (!batch.isEmpty()) {
      List<Change> changes = batch;
      batch = new ArrayList<>();
      append.accept(changes);
    }
  }

  void applied(Change change) {
    changing.remove(change.key);
    unanswered -= 1 + change.behind.size();
    bytes -= (1L + change.behind.size()) * DirectoryMemory.bytesOfRequest(change.key);
  }

  /** An owner's answer to a recall is let in even so, or overload would get it expired. */
  private boolean admit(Key key, Caller caller) {
    if (backlog() >= 1 && (backlog() >= 2 || !awaited.test(key))) {
      caller.busy(env);
      return false;
    }
    unanswered++;
    bytes += DirectoryMemory.bytesOfRequest(key);
    return true;
  }

  /** Returns the requests that wait for the log, as a fraction of their limit. */
  double backlog() {
    return Math.max((double) unanswered / MAX_UNANSWERED, (double) bytes / mostBytes);
  }
}
