package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Codecs;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs of the known issues. Each says what should hold, and is expected to fail. */
class KnownIdIssuesTest extends ClusterTest {
  private static final String FIXED = "This now holds, so take it off the known issues: ";

  @Test
  void anIdThatRelease09CopiedFromARecord() {
    a.banks().history().keepFor(Duration.ofDays(1));
    a.banks().prefer("ada");
    a.banks().apply("ada", ADD, 100L);
    a.banks().apply("ada", ADD, 1L);
    RequestId shown =
        a.banks().history().list("ada", null, 2).entries().get(1).request().orElseThrow();
    RequestId copied = new RequestId("", shown.member(), shown.sequence(), shown.issuedAtMillis());

    assertThat(a.banks().apply("ada", ADD, 100L, copied))
        .as(FIXED + "it does not run again")
        .isEqualTo(201);
  }

  @Test
  void anotherCallUnderTheIdOfAnUnknownOutcomeThatRelease012GaveOut() {
    a.banks().prefer("ada");
    RequestId id;
    try (var unused = cluster.loseRepliesTo(a.leasehold())) {
      id = unknownDeposit(a.banks()).requestId();
    }
    RequestId earlier = new RequestId("", id.member(), id.sequence(), id.issuedAtMillis());

    assertThat(a.banks().apply("ada", ADD, 500L, earlier))
        .as(FIXED + "it is not told the first call's result")
        .isEqualTo(10);
  }

  @Test
  void aRetryAfterAnotherCallHasRunUnderItsIdAndTheKeyHasBeenErased() {
    a.banks().prefer("ada");
    b.banks().apply("ada", ADD, 0L);
    RequestId id;
    try (var unused = cluster.cutOff(b.leasehold())) {
      id = unknownDeposit(b.banks()).requestId();
    }
    assertThat(a.banks().apply("ada", ADD, 500L, id)).isEqualTo(500);
    a.banks().erase("ada");

    assertThatThrownBy(() -> a.banks().apply("ada", ADD, 10L, id))
        .as(FIXED + "it is not told that it took effect")
        .isInstanceOf(AlreadyAppliedException.class);
  }

  private static OutcomeUnknownException unknownDeposit(Table<Long> banks) {
    return catchThrowableOfType(OutcomeUnknownException.class, () -> banks.apply("ada", ADD, 10L));
  }

  @Test
  void anErasedKeysDataInAnotherKeysEvent() {
    Topic<Long> seen = new Topic<>("seen", Codecs.int64());
    Transfer<Long, Long, Void, Void> look =
        new Transfer<>(
            "look",
            1,
            Codecs.none(),
            Codecs.none(),
            (player, shop, none) -> {
              shop.emit(seen, player.get());
              return null;
            });
    a.banks().put("ada", 4711L);
    a.leasehold().transact(look, a.banks().key("ada"), a.banks().key("shop"), null);
    a.banks().erase("ada");

    List<Long> kept = new ArrayList<>();
    a.leasehold().events(seen).forEach(event -> kept.add(event.value()));
    assertThat(kept).as(FIXED + "no event holds it").containsExactly(4711L);
  }
}
