package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@Tag("long")
class EmbeddedClusterTest {
  private static final Command<Long, Long, Long> DEPOSIT =
      new Command<>(
          "deposit",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, amount) -> {
            cell.set(cell.get() + amount);
            return cell.get();
          });

  private final EmbeddedCluster cluster = EmbeddedCluster.start();

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Leasehold patientMember() {
    return cluster.member(builder -> builder.register(DEPOSIT).timeout(Duration.ofSeconds(30)));
  }

  private static Table<Long> gold(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }

  @Test
  void membersShareTheirKeys() {
    gold(cluster.member()).put("ada", 5L);
    try (Leasehold own = cluster.builder().start()) {
      assertThat(gold(own).get("ada")).isEqualTo(5);
      assertThatThrownBy(() -> cluster.kill(own)).hasMessageContaining("not started by");
    }
  }

  @Test
  void aKilledOwnersKeyIsTakenOverWithItsValue() {
    Leasehold owner = patientMember();
    Leasehold survivor = patientMember();
    gold(owner).put("ada", 5L);

    cluster.kill(owner);

    assertThat(owner.isReady()).isFalse();
    assertThat(gold(survivor).apply("ada", DEPOSIT, 1L)).isEqualTo(6);
  }

  @Test
  void aWriteWhoseReplyIsLostIsRetriedAndAppliesOnce() {
    Leasehold owner = patientMember();
    Leasehold caller = cluster.member(builder -> builder.register(DEPOSIT));
    gold(owner).put("ada", 5L);
    assertThat(gold(caller).get("ada")).isEqualTo(5);
    RequestId order = RequestId.of("order-1", Instant.now());

    Fault loss = cluster.loseRepliesTo(caller);
    assertThatThrownBy(() -> gold(caller).apply("ada", DEPOSIT, 10L, order))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(gold(owner).get("ada")).isEqualTo(15);
    loss.close();

    assertThat(gold(caller).apply("ada", DEPOSIT, 10L, order)).isEqualTo(15);
    assertThat(gold(owner).get("ada")).isEqualTo(15);
  }

  @Test
  void aMemberThatWasCutOffLosesItsKeyAndRejoins() {
    Leasehold owner = patientMember();
    Leasehold other = patientMember();
    gold(owner).put("ada", 5L);

    Fault cut = cluster.cutOff(owner);
    assertThat(gold(other).apply("ada", DEPOSIT, 1L)).isEqualTo(6);
    assertThat(owner.isReady()).isFalse();
    cut.close();

    assertThat(gold(owner).get("ada")).isEqualTo(6);
  }

  @Test
  void aClusterOnAnotherStoreOpensThatStore() {
    try (EmbeddedCluster other =
        EmbeddedCluster.start(
            (clusterId, retention, engine) -> {
              throw new IllegalStateException("opened the other store");
            })) {
      assertThatThrownBy(other::member).hasMessage("opened the other store");
    }
  }

  @Test
  void aStoreThatStaysOutOfReachFailsTheStartAtItsTimeout() {
    try (EmbeddedCluster other =
        EmbeddedCluster.start(
            (clusterId, retention, engine) -> {
              throw new UncheckedIOException("out of reach", new IOException());
            })) {
      assertThatThrownBy(() -> other.member(builder -> builder.startTimeout(Duration.ofSeconds(5))))
          .isInstanceOf(IllegalStateException.class)
          .hasMessage("out of reach");
    }
  }
}
