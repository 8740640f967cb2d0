package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.ExpiryMessages.OfferToSweep;
import dev.leasehold.internal.lease.ExpiryMessages.SweepTurn;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.MarkMessages.Mark;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.Revoke;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.replication.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The races inside one leader, step by step. */
class LeaseRoleTest {
  private static final Standing RENEWED = new Standing(true);

  private final List<Audit.Event> events = new ArrayList<>();
  private final Script script =
      new Script(s -> new LeaseRole(s, s, Script.LAYOUT, Generation.FIRST, events::add));
  private final Renew renew = join(1);

  @Test
  void aRenewalWaitsForAQuorumRoundThatBeganAfterItArrived() {
    List<Message> first = script.call(renew);
    List<Message> second = script.call(renew);
    assertThat(first).isEmpty();
    script.quorum();
    assertThat(first).containsExactly(RENEWED);
    assertThat(second).isEmpty();
    script.run(100, true);
    assertThat(second).containsExactly(RENEWED);
  }

  @Test
  void aPunctualRenewalWritesNothingToTheLog() {
    for (int i = 0; i < 10; i++) {
      script.run(500, false);
      script.call(renew);
      assertThat(script.entries).isEmpty();
      script.quorum();
    }
  }

  @Test
  void afterALoggedSilenceNoRenewalIsGrantedUntilTheLogHasTakenItBack() {
    script.run(1000, true);
    script.quorum();
    List<Message> first = script.call(renew);
    List<Message> second = script.call(renew);
    assertThat(script.confirmations).isEmpty();
    assertThat(first).isEmpty();
    script.quorum();
    assertThat(List.of(first, second)).containsOnly(List.of(RENEWED));
  }

  @Test
  void aRenewalThatArrivesOnceExpiryIsProposedIsNotGranted() {
    script.run(2000, true);
    assertThat(script.entries).hasSize(1);
    List<Message> answers = script.call(renew);
    script.quorum();
    script.repeat(renew);
    script.quorum();
    assertThat(answers).doesNotContain(RENEWED).endsWith(new Standing(false));
  }

  @Test
  void aPartRemindsAMemberAtEachGrantAndNotOnceItsLeaseHasEnded() {
    List<Address> reminded = new ArrayList<>();
    ((LeaseRole) script.role)
        .with(
            context ->
                new LeasePart() {
                  @Override
                  public void remind(Address member) {
                    reminded.add(member);
                  }

                  @Override
                  public boolean apply(byte[] entry) {
                    return false;
                  }

                  @Override
                  public Role.Snapshot snapshot() {
                    return folder -> {};
                  }

                  @Override
                  public void restore(Path directory) {}
                });
    Renew second = join(2);
    assertThat(reminded).containsExactly(Script.CLIENT);
    script.call(second);
    script.run(5000, true);
    assertThat(reminded).hasSize(2);

    List<Message> answers = script.call(second);
    script.run(100, true);
    assertThat(answers).containsExactly(new Standing(false));
    assertThat(reminded).hasSize(2);
  }

  @Test
  void aLeaderThatWakesRunsItsTimersBeforeItsMailAndExpiresNobody() {
    script.stall(10_000);
    script.run(1000, true);
    assertStillAMember();
  }

  @Test
  void theTimeForWhichALeaderHasNoQuorumDoesNotCount() {
    script.run(10_000, false);
    script.run(600, true);
    assertStillAMember();
  }

  @Test
  void aSmallFleetHasOneMemberRevokedAtATime() {
    Renew other = join(2);
    script.role.receive(Script.CLIENT, new Revoke(renew.identity().member()));
    script.role.receive(Script.CLIENT, new Revoke(other.identity().member()));
    script.run(10, true);
    script.quorum();
    script.role.stoppedLeading();
    script.role.startedLeading();

    List<Message> refused = script.call(renew);
    List<Message> granted = script.call(other);
    script.quorum();
    assertThat(refused).doesNotContain(RENEWED);
    assertThat(granted).containsExactly(RENEWED);
  }

  @Test
  void theFirstMemberThatOffersToSweepATableGetsTheTurn() {
    assertThat(script.call(new OfferToSweep("t")))
        .singleElement()
        .matches(turn -> ((SweepTurn) turn).sweeps());
  }

  @Test
  void thePermitsInAnOldLogArePassedOver() {
    script.role.apply(1, new byte[] {'H', 1}, null);
    script.role.apply(2, new byte[] {'V', 1}, null);
    theFirstMemberThatOffersToSweepATableGetsTheTurn();
  }

  private void assertStillAMember() {
    List<Message> answers = script.call(renew);
    script.quorum();
    assertThat(answers).containsExactly(RENEWED);
    assertThat(events).noneMatch(Audit.Expired.class::isInstance);
  }

  private Renew join(long nonce) {
    List<Message> answers = script.call(new Join("", nonce, Script.CLIENT));
    script.quorum();
    return new Renew(new Identity("one", ((Joined) answers.get(0)).member(), nonce));
  }

  @Test
  void ofTwoStoresThatOfferTheFirstMarkOneWinsAndTheOtherIsShownIt() {
    List<Message> first = script.call(new SwapMark(new byte[0], new byte[] {1}));
    List<Message> second = script.call(new SwapMark(new byte[0], new byte[] {2}));
    assertThat(first).isEmpty();
    script.quorum();
    assertThat(((Mark) first.get(0)).bytes()).containsExactly(1);
    assertThat(((Mark) second.get(0)).bytes()).containsExactly(1);
  }
}
