package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The furthest that a process has been answered from in each group's log. It shows that mark with
 * every call to the group, and tells the coordinators all of them. So a group whose disks have been
 * set back is found out for as long as one process lives that saw more. Any thread may call.
 */
public final class Sightings {
  private final Map<GroupId, LogMark> marks = new ConcurrentHashMap<>();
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

  /** Sends every mark, if there is any. */
  void tell(Env env, List<Address> coordinators, boolean byMember) {
    if (!marks.isEmpty()) {
      HaveSeen seen =
          new HaveSeen(
              byMember,
              marks.entrySet().stream().map(e -> new Sighting(e.getKey(), e.getValue())).toList());
      coordinators.forEach(coordinator -> env.send(coordinator, seen));
    }
  }
}
