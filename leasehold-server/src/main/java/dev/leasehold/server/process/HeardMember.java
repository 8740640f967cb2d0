package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The member that a coordinator heard last, as a line for commands. Any thread may call. */
public final class HeardMember {
  private static final String LINE = "member ";

  private volatile @Nullable Heard last;

  private record Heard(Address member, long nanos) {}

  HeardMember() {}

  void heard(Address member) {
    last = new Heard(member, Clock.SYSTEM.nanos());
  }

  List<String> lines() {
    Heard heard = last;
    return heard != null && Clock.SYSTEM.nanos() - heard.nanos < Timing.LEASE_NANOS
        ? List.of(LINE + heard.member.machine())
        : List.of();
  }

  /** Returns the host of a member that a server's lines say is running. */
  public static Optional<String> in(List<String> lines) {
    return lines.stream()
        .filter(line -> line.startsWith(LINE))
        .map(line -> line.substring(LINE.length()))
        .findAny();
  }
}
