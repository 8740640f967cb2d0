package dev.leasehold.sim.check;

import dev.leasehold.sim.game.TimerRules;
import dev.leasehold.sim.world.World;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks the logs of {@link TimerRules} once no timer is left to run. */
public final class TimerLogs {
  private static final String PROMISE = "timers";

  private final World world;
  private final Set<String> words = new HashSet<>();

  /** Each command that was sent, and each that ran with no name, as its id and its key. */
  private final Set<String> sent = new TreeSet<>();

  private final Set<String> received = new TreeSet<>();

  public TimerLogs(World world) {
    this.world = world;
  }

  /** A named timer must run exactly if nothing replaced or cancelled it first. */
  public void read(String key, @Nullable String log) {
    Map<String, String> idsByName = new TreeMap<>();
    for (String word : log == null ? new String[0] : log.split(" ", -1)) {
      String[] part = word.split(":", -1);
      world.require(words.add(word), PROMISE, () -> word + " took effect twice: " + log);
      switch (part[0]) {
        case "set" -> idsByName.put(part[2], part[1]);
        case "cancel" -> idsByName.remove(part[2]);
        case "send" -> sent.add(part[1] + " at " + part[2]);
        case "ran" -> {
          if (!idsByName.values().remove(part[1])) {
            received.add(part[1] + " at " + key);
          }
        }
        default -> throw world.fail(PROMISE, key + " has " + word);
      }
    }
    idsByName.values().removeIf(id -> id.startsWith(TimerRules.REFUSES));
    world.require(idsByName.isEmpty(), PROMISE, () -> key + " has lost " + idsByName + ": " + log);
  }

  /** Takes a sent command that has refused, and that the store still holds. */
  public void kept(String id, String key) {
    world.require(
        id.startsWith(TimerRules.REFUSES) && received.add(id + " at " + key),
        PROMISE,
        () -> key + " keeps " + id + " twice, or though it has not refused");
  }

  /** Compares all logs with each other, and with what callers were told of their words. */
  public void finish(Collection<String> applied, Collection<String> notApplied) {
    world.require(
        sent.equals(received),
        PROMISE,
        () -> sent + " were sent, but " + received + " ran without being scheduled, or are kept");
    for (String word : applied) {
      world.require(words.contains(word), "P1", () -> word + " was acknowledged, and is lost");
    }
    for (String word : notApplied) {
      world.require(!words.contains(word), "outcome", () -> word + " failed, and took effect");
    }
  }

  public long runs() {
    return words.stream().filter(word -> word.startsWith("ran:")).count();
  }
}
