package dev.leasehold.spring;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.availability.ApplicationAvailabilityBean;
import org.springframework.boot.availability.AvailabilityState;
import org.springframework.boot.availability.LivenessState;
import org.springframework.boot.availability.ReadinessState;

/**
 * Spring's own availability, except that it refuses traffic while the member has no lease and
 * cannot read either. An outage of the coordinator ends every lease at once, while owners go on
 * committing and reads go to the store, so the lease alone would take a working fleet out of
 * service.
 *
 * <p>It is broken only while the member is not live: one without a lease joins again by itself, so
 * a restart would only lose its warm heap.
 *
 * <p>It asks when probed, and publishes no event: an "accepting" event on regaining the lease could
 * undo a shutdown's or the application's own refusal.
 */
final class LeaseAvailability extends ApplicationAvailabilityBean {
  /** Within the one second that a Kubernetes probe waits by default. */
  private static final long READ_MILLIS = 700;

  private final ObjectProvider<Leasehold> members;

  LeaseAvailability(ObjectProvider<Leasehold> members) {
    this.members = members;
  }

  @Override
  public <S extends AvailabilityState> @Nullable S getState(Class<S> type) {
    S state = super.getState(type);
    if (state == LivenessState.CORRECT && !members.stream().allMatch(Leasehold::isLive)) {
      return type.cast(LivenessState.BROKEN);
    }
    return state == ReadinessState.ACCEPTING_TRAFFIC
            && !members.stream().allMatch(LeaseAvailability::canServe)
        ? type.cast(ReadinessState.REFUSING_TRAFFIC)
        : state;
  }

  private static boolean canServe(Leasehold member) {
    try {
      return member.isReady()
          || member
              .table("leasehold readiness", Codecs.raw())
              .async()
              .get("probe")
              .handle((value, failure) -> failure == null)
              .completeOnTimeout(false, READ_MILLIS, TimeUnit.MILLISECONDS)
              .join();
    } catch (IllegalStateException closed) {
      return false;
    }
  }
}
