package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.AnchorMessages.AnchorIs;
import dev.leasehold.internal.lease.AnchorMessages.AskAnchor;
import dev.leasehold.internal.lease.AnchorMessages.CallRecorded;
import dev.leasehold.internal.lease.AnchorMessages.MoveAnchor;
import dev.leasehold.internal.lease.AnchorMessages.RecordCall;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.Anchor.Call;
import dev.leasehold.internal.protocol.AnchorKeeper.Coordinator;
import dev.leasehold.internal.protocol.AnchorKeeper.Stamp;
import dev.leasehold.internal.protocol.AnchorKeeper.View;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.Generation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The races between recorded calls and a move of the anchor, step by step. */
class AnchorPartTest {
  private static final Anchor ORIGINAL = new Anchor(1, "data", "a", 0, List.of(new Call(1, 1)));
  private static final Anchor COPY = new Anchor(2, "data", "b", 0, List.of(new Call(9, 1)));
  private static final CallRecorded ACCEPTED = new CallRecorded(true);
  private static final Standing RENEWED = new Standing(true);

  private Script script = newLeader();

  @BeforeEach
  void anchorAtTheOriginal() {
    move(Anchor.NONE, ORIGINAL);
    script.run(400, true);
  }

  @Test
  void aCallIsAcceptedOnlyOnceAQuorumHasIt() {
    List<Message> answers = record(ORIGINAL, new Call(2, 1));
    assertThat(answers).isEmpty();
    script.quorum();
    assertThat(answers).containsExactly(ACCEPTED);
  }

  @Test
  void aCallThatIsLoggedJustBeforeAMoveMakesItFail() {
    List<Message> answers = record(ORIGINAL, new Call(1, 2));
    move(ORIGINAL, COPY);
    script.quorum();
    assertThat(answers).containsExactly(ACCEPTED);
    assertThat(view().anchor().server()).isEqualTo("a");
  }

  @Test
  void aCallThatIsLoggedJustAfterAMoveIsRefused() {
    move(ORIGINAL, COPY);
    List<Message> answers = record(ORIGINAL, new Call(1, 2));
    script.quorum();
    assertThat(answers).containsExactly(new CallRecorded(false));
    assertThat(view().anchor()).isEqualTo(COPY);
  }

  @Test
  void aMoveThatWasMeantForAnotherCoordinatorIsNotMade() {
    script.call(new MoveAnchor(new Coordinator(1, 77), ORIGINAL, COPY));
    script.run(20, true);
    assertThat(view().anchor()).isEqualTo(ORIGINAL);
  }

  @Test
  void noLeaderAcceptsACallOnTheNewServerWhileTheFormerMayStillBeRead() {
    move(ORIGINAL, COPY);
    script.quorum();
    script.role.stoppedLeading();
    script.role.startedLeading();

    List<Message> answers = record(COPY, new Call(9, 2));
    script.run(290, true);
    assertThat(answers).isEmpty();
    script.run(30, true);
    assertThat(answers).containsExactly(ACCEPTED);
  }

  @Test
  void aCallLeavesOnlyForOneThatHasSeenIt() {
    record(ORIGINAL, new Call(2, 5));
    record(ORIGINAL, new Call(3, 1), new Call(1, 1), new Call(2, 4));
    record(ORIGINAL, new Call(2, 3));
    script.quorum();
    assertThat(view().anchor().calls()).containsExactly(new Call(2, 5), new Call(3, 1));
  }

  @Test
  void aRestoreWaitsUntilEveryLeaseHasEnded() {
    Renew renew = join();
    Anchor restored = new Anchor(3, "restored", "a", 0, List.of());
    for (int millis = 0; millis < 1500; millis += 500) {
      move(ORIGINAL, restored);
      List<Message> answers = script.call(renew);
      script.run(500, true);
      assertThat(answers).doesNotContain(RENEWED);
      assertThat(view().anchor()).isEqualTo(ORIGINAL);
    }
    script.run(1000, true);
    move(ORIGINAL, restored);
    script.quorum();
    assertThat(view().anchor()).isEqualTo(restored);
  }

  @Test
  void aRebuiltCoordinatorWaitsOutTheLeasesThatRanWhenItsDatabaseWasAdopted() {
    script = new Script(s -> new LeaseRole(s, s, Script.LAYOUT, 2, event -> {}));
    script.run(10_000, true);
    MoveAnchor first = new MoveAnchor(view().coordinator(), Anchor.NONE, ORIGINAL);
    for (int millis = 0; millis <= 3000; millis += 500) {
      script.call(first);
      script.run(500, true);
      assertThat(view().anchor()).isEqualTo(Anchor.NONE);
    }
    script.run(1500, true);
    script.call(first);
    script.quorum();
    assertThat(view().anchor()).isEqualTo(ORIGINAL);
  }

  @Test
  void afterAnOutageLeasesAreRenewedOnceTheDatabaseHasTakenALaterCall() {
    Renew renew = join();
    Stamp early = view().stamp();
    script.stall(10_000);

    assertThat(renewAfterACall(renew, early)).doesNotContain(RENEWED);
    assertThat(renewAfterACall(renew, view().stamp())).contains(RENEWED);
  }

  private List<Message> renewAfterACall(Renew renew, Stamp before) {
    script.call(new RecordCall(new Anchor.Report(1, new Call(1, 2), List.of(), 0), before));
    script.quorum();
    List<Message> answers = script.call(renew);
    script.run(100, true);
    return answers;
  }

  @Test
  void storedEntriesAndSnapshotsOpenAndAreWrittenAsTheyWere(@TempDir Path folder)
      throws IOException {
    script = newLeader();
    for (String hex :
        List.of(
            "410102"
                + "000000000000000000000000"
                + "0000000000000001046461746101610701000000000000000101",
            "4101016401"
                + "0000000000000001"
                + "000000000000000205"
                + "01000000000000000101"
                + "08")) {
      byte[] entry = HexFormat.of().parseHex(hex);
      assertThat(AnchorEntry.of(entry).toBytes()).isEqualTo(entry);
      script.role.apply(0, entry, null);
    }
    script.role.snapshot().writeTo(folder);
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(folder.resolve("anchor"))))
        .isEqualTo(
            "00000012a718079b01104c65617365686f6c6420616e63686f720000002284d2cc94"
                + "00000000000000010464617461016108010000000000000002050000000000000064");

    script = newLeader();
    script.role.restore(folder);
    assertThat(view().anchor()).isEqualTo(new Anchor(1, "data", "a", 8, List.of(new Call(2, 5))));
  }

  private static Script newLeader() {
    return new Script(s -> new LeaseRole(s, s, Script.LAYOUT, Generation.FIRST, event -> {}));
  }

  private View view() {
    List<Message> answers = script.call(new AskAnchor());
    script.quorum();
    return ((AnchorIs) answers.get(0)).view();
  }

  private void move(Anchor expected, Anchor next) {
    script.call(new MoveAnchor(new Coordinator(1, 0), expected, next));
  }

  private List<Message> record(Anchor at, Call call, Call... found) {
    return script.call(
        new RecordCall(new Anchor.Report(at.id(), call, List.of(found), 0), new Stamp(0, 0)));
  }

  private Renew join() {
    List<Message> answers = script.call(new Join("", 1, Script.CLIENT));
    script.quorum();
    return new Renew(new Identity("one", ((Joined) answers.get(0)).member(), 1));
  }
}
