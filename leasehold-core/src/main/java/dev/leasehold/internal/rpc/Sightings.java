package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The furthest that a process has been answered from in each group's log. It shows that mark with
 * every call to the group, and tells the coordinators all of them. So a group whose disks have been
 * set back is found out for as long as one process lives that saw more. Any thread may call.
 */
public final class Sightings {
  private static final BinaryOperator<LogMark> FURTHEST =
      BinaryOperator.maxBy(
          Comparator.comparingLong(LogMark::term).thenComparingLong(LogMark::index));

  private final Map<GroupId, LogMark> marks = new ConcurrentHashMap<>();

  /** The furthest marks that were passed on. They never displace what the process saw itself. */
  private final Map<GroupId, LogMark> passedOn = new ConcurrentHashMap<>();

  private volatile boolean kept;

  Sightings() {}

  /**
   * Makes the process a witness. A command is none, since its cluster file may list servers under a
   * name that the cluster has given to others.
   */
  public void keep() {
    kept = true;
  }

  @Nullable LogMark of(GroupId group) {
    return marks.get(group);
  }

  /**
   * Takes the mark of an answer. Another leader's replaces the present one only if that leader was
   * shown it, and so has found it in its log.
   */
  void answered(GroupId group, @Nullable LogMark shown, LogMark given) {
    if (!kept) {
      return;
    }
    marks.compute(
        group,
        (unused, held) -> {
          if (held == null) {
            return given;
          } else if (held.nonce() == given.nonce()) {
            return held.index() < given.index() ? given : held;
          }
          return held.equals(shown) ? given : held;
        });
  }

  /** Tells a caller how far these groups had got, since its answer rests on theirs. */
  public void passOn(Env env, Address caller, List<GroupId> groups) {
    List<Sighting> seen = new ArrayList<>();
    for (GroupId group : groups) {
      LogMark mark = marks.get(group);
      if (mark != null) {
        seen.add(new Sighting(group, mark));
      }
    }
    if (!seen.isEmpty()) {
      env.send(caller, new HaveSeen(false, seen));
    }
  }

  /** Takes what a shard has {@linkplain #passOn passed on}. */
  public void take(HaveSeen seen) {
    for (Sighting each : kept ? seen.marks() : List.<Sighting>of()) {
      answered(each.group(), null, each.mark());
      passedOn.merge(each.group(), each.mark(), FURTHEST);
    }
  }

  /** Sends every mark, if there is any. */
  void tell(Env env, List<Address> coordinators, boolean byMember) {
    if (!marks.isEmpty()) {
      HaveSeen seen =
          new HaveSeen(
              byMember,
              Stream.concat(marks.entrySet().stream(), passedOn.entrySet().stream())
                  .map(e -> new Sighting(e.getKey(), e.getValue()))
                  .distinct()
                  .toList());
      coordinators.forEach(coordinator -> env.send(coordinator, seen));
    }
  }
}
