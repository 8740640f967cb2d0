package dev.leasehold.lab.cluster;

import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.NotAppliedException;
import dev.leasehold.lab.history.KeptWrite;
import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.load.Change;
import dev.leasehold.lab.load.Value;
import dev.leasehold.lab.load.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member in the lab's own process, which turns the table's history on, or reads it. */
public final class KeptHistory implements AutoCloseable {
  private static final int PAGE_WRITES = 10_000;
  private static final int MOST_TRIES = 10;

  private final Leasehold member;
  private final History<Value> history;

  public KeptHistory(Access access, Values values) {
    member = LeaseholdConnector.builder(access).timeout(Duration.ofSeconds(30)).start();
    history = member.table(LeaseholdBackend.TABLE, values.codec()).history();
  }

  public void turnOn() {
    history.keepFor(Duration.ofDays(1));
  }

  /** Returns all of a key's writes, the oldest first. */
  public List<KeptWrite> of(int key) {
    List<KeptWrite> writes = new ArrayList<>();
    History.Id next = null;
    do {
      History.Listing<Value> page = page(key, next);
      page.entries().forEach(entry -> writes.add(told(entry)));
      next = page.next();
    } while (next != null);
    Collections.reverse(writes);
    return writes;
  }

  /** A check of many hosts can overload a slow shard, and one failed read would void it. */
  private History.Listing<Value> page(int key, History.@Nullable Id from) {
    for (int tries = 1; ; tries++) {
      try {
        return history.list(Integer.toString(key), from, PAGE_WRITES);
      } catch (NotAppliedException e) {
        if (tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  private static KeptWrite told(History.Entry<Value> entry) {
    byte[] argument = entry.argument();
    long operation = argument == null ? 0 : Change.BINARY.decode(argument).id();
    return told(entry.before(), entry.after(), operation, entry.partners());
  }

  static KeptWrite told(
      History.State<Value> before,
      History.State<Value> after,
      long operation,
      List<History.Partner> partners) {
    return new KeptWrite(
        LeaseholdBackend.state(before.value()),
        LeaseholdBackend.state(after.value()),
        operation,
        partners.isEmpty() ? Recorder.NO_KEY : Integer.parseInt(partners.get(0).key()));
  }

  @Override
  public void close() {
    member.close();
  }
}
