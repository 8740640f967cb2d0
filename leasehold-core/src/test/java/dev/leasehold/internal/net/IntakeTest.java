package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Senders whose bytes are always there to be read, unless they have stalled. */
class IntakeTest {
  private static final int LIMIT = 8 << 20;
  private static final int MESSAGE = 4 << 20;
  private static final int READ = 128 << 10;

  private final Intake intake = new Intake(LIMIT);
  private final Random random = new Random(1);
  private long nowNanos;
  private long mostBytes;

  private final class Sender implements Intake.Source {
    final int stallsAt;
    int held;
    int told;
    boolean paused;
    boolean whole;
    boolean closed;

    Sender(int stallsAt) {
      this.stallsAt = stallsAt;
    }

    void read() {
      if (paused || whole || closed || held >= stallsAt) {
        return;
      }
      int room = intake.room(this);
      paused = room == 0;
      held += Math.min(room, READ);
      whole = held >= MESSAGE;
      if (whole) {
        intake.release(this);
      } else if (held > Intake.FREE_BYTES) {
        intake.hold(this, held);
      }
      mostBytes = Math.max(mostBytes, intake.bytes());
    }

    @Override
    public void resume() {
      paused = false;
    }

    @Override
    public void keepWaiting() {
      told++;
    }

    @Override
    public void stalled() {
      closed = true;
      intake.release(this);
    }
  }

  private List<Sender> senders(int count, int stallsAt) {
    List<Sender> senders = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      senders.add(new Sender(stallsAt));
    }
    return senders;
  }

  private void read(List<Sender> senders, int rounds) {
    for (int i = 0; i < rounds; i++) {
      Collections.shuffle(senders, random);
      senders.forEach(Sender::read);
    }
  }

  private void look() {
    nowNanos += Intake.LOOK_NANOS;
    intake.look(nowNanos);
  }

  @Test
  void aFleetsMessagesAllArriveWithinTheBoundAndNeedNoTimer() {
    List<Sender> fleet = senders(300, MESSAGE);
    read(fleet, 300 * MESSAGE / READ);

    assertThat(fleet).allMatch(sender -> sender.whole);
    assertThat(mostBytes).isLessThan(2L * LIMIT + MESSAGE + 300 * 2 * Intake.FREE_BYTES);
    assertThat(intake.bytes()).isZero();
  }

  @Test
  void stalledSendersLoseTheirTurnBeforeTheirConnection() {
    List<Sender> stalled = senders(Intake.READ_AT_ONCE, LIMIT / Intake.READ_AT_ONCE);
    read(stalled, 100);
    List<Sender> late = senders(1, MESSAGE);
    read(late, 100);
    assertThat(late.get(0).paused).isTrue();
    assertThat(intake.room(new Sender(0))).as("room for a small message").isPositive();

    look();
    look();
    read(late, 100);
    assertThat(late.get(0).whole).isTrue();
    assertThat(late.get(0).told).isPositive();
    assertThat(stalled).noneMatch(sender -> sender.closed);
  }

  @Test
  void stalledSendersThatHoldAllTheRoomAreClosed() {
    List<Sender> stalled = senders(Intake.READ_AT_ONCE, 2 * LIMIT / Intake.READ_AT_ONCE);
    read(stalled, 100);
    List<Sender> late = senders(20, MESSAGE);
    for (int i = 0; i < 2 * Intake.STALLED_LOOKS; i++) {
      read(late, 1000);
      look();
    }
    assertThat(late).allMatch(sender -> sender.whole);
    assertThat(stalled).anyMatch(sender -> sender.closed);
  }
}
