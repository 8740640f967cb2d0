package dev.leasehold.internal.migrate;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.peer.TrialMessage.Convert;
import dev.leasehold.internal.peer.TrialMessage.Converted;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.Subject;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The running members that have a subject's migrations, which no tool has. They take turns, and
 * each converts one batch at a time. Several threads may ask.
 */
public final class Converters {
  /** So many members in a row may fail to answer one batch. */
  private static final int TRIES = 6;

  private final ClusterAccess cluster;
  private final Subject subject;
  private final int version;
  private final Function<Users, List<Address>> choice;
  private final Queue<Address> idle = new ArrayDeque<>();
  private final Set<Address> busy = new HashSet<>();

  /** Whether a member has been silent. In a deploy, the others of its list may have gone too. */
  private boolean isStale;

  public Converters(ClusterAccess cluster, Subject subject, int version) {
    this(cluster, subject, version, users -> users.converters(version));
  }

  Converters(
      ClusterAccess cluster, Subject subject, int version, Function<Users, List<Address>> choice) {
    this.choice = choice;
    this.cluster = cluster;
    this.subject = subject;
    this.version = version;
  }

  /**
   * Returns each value in this one's version, or says in each that the running builds lack the way.
   *
   * @throws NotAppliedException if no member has said either, so that a later try may succeed
   */
  public List<Conversion> convertOrExplain(List<byte[]> values) {
    return convert(values).orElseGet(() -> Collections.nCopies(values.size(), lackOfWay()));
  }

  private Conversion lackOfWay() {
    String lacking =
        " has a migration to version %d, in which %s is stored".formatted(version, subject);
    if (!new Users(cluster, subject).surelyLack(version)) {
      throw new NotAppliedException("No member answers that" + lacking + ". Start one");
    }
    return new Conversion(null, "no running member" + lacking);
  }

  /** Returns nothing if no member that has the version answers. */
  Optional<List<Conversion>> convert(List<byte[]> values) {
    for (int tries = 0; tries < TRIES; tries++) {
      Address member = take();
      if (member == null) {
        break;
      }
      List<Conversion> conversions = null;
      try {
        conversions = ask(member, values);
      } finally {
        giveBack(member, conversions != null);
      }
      if (conversions != null) {
        return Optional.of(conversions);
      }
    }
    return Optional.empty();
  }

  private @Nullable List<Conversion> ask(Address member, List<byte[]> values) {
    TrialMessage answer =
        Patience.with(
                () -> cluster.ask(member, subject, n -> new Convert(n, subject, version, values)))
            .given()
            .get(member);
    return answer instanceof Converted converted && converted.conversions().size() == values.size()
        ? converted.conversions()
        : null;
  }

  private synchronized @Nullable Address take() {
    while (!isStale && idle.isEmpty() && !busy.isEmpty()) {
      try {
        wait();
      } catch (InterruptedException e) {
        throw Patience.interrupted();
      }
    }
    if (isStale || idle.isEmpty()) {
      idle.clear();
      idle.addAll(choice.apply(new Users(cluster, subject)));
      idle.removeAll(busy);
      isStale = false;
      if (idle.isEmpty() && !busy.isEmpty()) {
        return take();
      }
    }
    Address member = idle.poll();
    if (member != null) {
      busy.add(member);
    }
    return member;
  }

  private synchronized void giveBack(Address member, boolean hasAnswered) {
    busy.remove(member);
    if (hasAnswered) {
      idle.add(member);
    } else {
      isStale = true;
    }
    notifyAll();
  }
}
