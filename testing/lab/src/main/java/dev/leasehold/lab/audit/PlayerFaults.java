package dev.leasehold.lab.audit;

import dev.leasehold.audit.member.Member;
import dev.leasehold.lab.fault.Fault;
import dev.leasehold.lab.fault.Members;
import dev.leasehold.lab.fault.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * The faults, as they reach the audit's members. The trial replaces those that end.
 *
 * @param dropsPackets whether a partition may be made in the kernel. If not, it is a pause.
 */
record PlayerFaults(Run run, Players players, int count, boolean dropsPackets) implements Members {
  private static final int LONGEST_CALM_MILLIS = 7000;

  @Override
  public void inflict(Fault fault, boolean mixed, Random random) throws InterruptedException {
    List<Player> victims =
        new ArrayList<>(players.all().stream().filter(Player::isServing).toList());
    if (victims.isEmpty()) {
      return;
    }
    Collections.shuffle(victims, random);
    if (fault == Fault.ROLLING_RESTART && !mixed) {
      for (Player each : victims) {
        each.close();
        each.awaitEnd();
        Thread.sleep(LONGEST_CALM_MILLIS);
      }
      return;
    }
    victims =
        victims.subList(0, random.nextInt(4) == 0 ? 1 + random.nextInt(1 + victims.size() / 4) : 1);
    run.note(fault + " " + victims);
    run.verdict().count("fault: " + fault, 1);
    switch (fault) {
      case KILL_OWNER -> Player.kill(victims);
      case ROLLING_RESTART -> {
        victims.forEach(Player::close);
        victims.forEach(Player::awaitEnd);
      }
      case OVERLOAD -> victims.get(0).tell(Member.FLOOD);
      default -> {
        if (fault == Fault.PAUSE_OWNER || !dropsPackets) {
          Player.pause(victims, Fault.lengthMillis(random));
        } else {
          Network.cut(victims.get(0).pid(), Fault.lengthMillis(random), random);
        }
      }
    }
    Thread.sleep(random.nextInt(LONGEST_CALM_MILLIS));
  }

  @Override
  public void killAll(Meanwhile first, Meanwhile then) throws IOException, InterruptedException {
    first.run();
    Player.kill(players.all());
    then.run();
  }
}
