package dev.leasehold.server.coordinator;

import dev.leasehold.internal.lease.TimerMessages;
import dev.leasehold.internal.lease.TimerMessages.RunSectors;
import dev.leasehold.internal.lease.Unfitness;
import dev.leasehold.internal.member.Tuning;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Which member runs each sector's timers. It is not logged, since the store lets only one run of a
 * timer commit. Two runners would waste work, so a sector changes hands when its runner hears so.
 */
final class SectorTurns {
  private static final class Sector {
    long runner;
    long heardNanos;

    /** Its runner's grade of {@link Unfitness}. */
    int grade;

    /** The member that gets it at its runner's next offer; 0 if none does. */
    long heir;

    long nextRunner() {
      return heir != 0 ? heir : runner;
    }
  }

  private final List<Sector> sectors =
      Stream.generate(Sector::new).limit(TimerMessages.SECTORS).toList();
  private final LongPredicate isMember;

  SectorTurns(LongPredicate isMember) {
    this.isMember = isMember;
  }

  /**
   * Takes a member's offer.
   *
   * @param claimable the sectors that it may have if nobody is known to run them
   */
  RunSectors offer(long member, int claimable, int unfit, long nowNanos) {
    int granted = 0;
    for (int i = 0; i < sectors.size(); i++) {
      Sector sector = sectors.get(i);
      if (sector.runner == member) {
        pass(sector, sector.nextRunner(), nowNanos);
      } else if (isVacant(sector, nowNanos)) {
        pass(sector, (claimable & 1 << i) != 0 ? member : 0, nowNanos);
      }
      if (sector.runner == member) {
        sector.grade = Unfitness.gradeIn(unfit, i);
        granted |= 1 << i;
      }
    }
    for (int i = 0; i < sectors.size(); i++) {
      Sector sector = sectors.get(i);
      int grade = Unfitness.gradeIn(unfit, i);
      boolean canTake = (granted & 1 << i) == 0 && sector.runner != 0 && sector.heir == 0;
      boolean evensOut = grade == 0 && shareOf(sector.runner) > shareOf(member) + 1;
      if (canTake && (grade < sector.grade || evensOut)) {
        sector.heir = member;
      }
    }
    return new RunSectors(granted, sectors.stream().anyMatch(each -> each.heir == member));
  }

  private static void pass(Sector sector, long member, long nowNanos) {
    sector.runner = member;
    sector.heardNanos = nowNanos;
    sector.grade = 0;
    sector.heir = 0;
  }

  private boolean isVacant(Sector sector, long nowNanos) {
    return !isMember.test(sector.runner)
        || nowNanos - sector.heardNanos > Tuning.SILENT_RUNNER_NANOS;
  }

  private long shareOf(long member) {
    return sectors.stream().filter(each -> each.nextRunner() == member).count();
  }
}
