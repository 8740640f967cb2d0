package dev.leasehold.spring;

import dev.leasehold.Leasehold;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.availability.ApplicationAvailabilityBean;
import org.springframework.boot.availability.AvailabilityState;
import org.springframework.boot.availability.LivenessState;
import org.springframework.boot.availability.ReadinessState;

/**
 * Spring's own availability, except that it refuses traffic while the member has no lease. It is
 * broken only while the member is not live: one without a lease joins again by itself, so a restart
 * would only lose its warm heap.
 *
 * <p>It asks when probed, and publishes no event: an "accepting" event on regaining the lease could
 * undo a shutdown's or the application's own refusal.
 */
final class LeaseAvailability extends ApplicationAvailabilityBean {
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
            && !members.stream().allMatch(Leasehold::isReady)
        ? type.cast(ReadinessState.REFUSING_TRAFFIC)
        : state;
  }
}
