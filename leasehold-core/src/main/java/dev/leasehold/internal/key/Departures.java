package dev.leasehold.internal.key;

import dev.leasehold.internal.inspect.Departure;
import dev.leasehold.internal.member.Context;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The keys that this member gave up most recently, and why, for an operator who asks. */
public final class Departures {
  private static final int KEPT = 4096;

  private final Context context;
  private final Queue<Noted> recent = new ArrayDeque<>();

  private record Noted(Key key, Departure departure) {}

  Departures(Context context) {
    this.context = context;
  }

  /** Notes the end of a grant. An entry that never had one is passed over. */
  public void note(Key key, long epoch, Departure.Reason reason, long heir) {
    if (epoch == 0) {
      return;
    }
    if (recent.size() == KEPT) {
      recent.remove();
    }
    recent.add(
        new Noted(
            key,
            new Departure(
                context.self().id(), epoch, reason, heir, context.env.clock().wallMillis())));
  }

  public List<Departure> of(Key key) {
    return recent.stream().filter(noted -> noted.key.equals(key)).map(Noted::departure).toList();
  }
}
