package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * What every replica of a group can read. The leader raises it, with an entry of its own, to the
 * highest level at which it is connected to all of them. The entry, and its copy in each later
 * snapshot, make the level last while a replica is down, and from then on an older replica is
 * turned away.
 */
final class GroupLevel {
  /** No role's entry starts with this. The level's ordinal follows. */
  private static final byte[] MARK = "\u00ffgroup level ".getBytes(StandardCharsets.ISO_8859_1);

  private static final String FILE = "group-level";
  private static final long FIRST_PAUSE_NANOS = 5 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_PAUSE_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  private final Env env;
  private final Level oldest;
  private final Consumer<Level> raised;
  private Level level = Level.V0_3;
  private List<Address> leftOut = List.of();
  private Level proposed;
  private long pauseNanos;
  private long probeNanos;

  /** Takes the level below which no replica can connect. */
  GroupLevel(Env env, Level oldest, Consumer<Level> raised) {
    this.oldest = oldest;
    this.proposed = oldest;
    this.env = env;
    this.raised = raised;
  }

  Level get() {
    return level;
  }

  /**
   * Every replica that this one talks to has the oldest level, so that needs no waiting. It goes
   * into the log before any role's entry, so that an older release refuses the folder.
   */
  void startedLeading(Consumer<byte[]> append) {
    if (!level.has(oldest)) {
      append.accept(entry(oldest));
    }
    proposed = oldest;
    pauseNanos = FIRST_PAUSE_NANOS;
    probeNanos = 0;
  }

  /**
   * Stops waiting for the replicas that trust-disk goes on without. They can only come back empty,
   * and the level may have been lost with the disks.
   */
  void leaveOut(List<Address> absent) {
    leftOut = absent;
  }

  /** Ends a leader's turn, and returns when another is needed. */
  long lead(ReplicatedLog<?> log) {
    if (proposed == Level.CURRENT || level == Level.CURRENT) {
      return Long.MAX_VALUE;
    }
    List<Address> behind =
        log.replicas().stream()
            .filter(replica -> env.level(replica) != Level.CURRENT && !leftOut.contains(replica))
            .toList();
    Level common = behind.stream().map(env::level).min(Level::compareTo).orElse(Level.CURRENT);
    if (!level.has(common) && !proposed.has(common)) {
      proposed = common;
      log.append(entry(common), null);
    }
    if (behind.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long now = env.clock().nanos();
    if (now >= probeNanos) {
      // The answer does not matter: the connection's greeting tells the level.
      behind.forEach(replica -> env.send(replica, new Probe(0)));
      probeNanos = now + pauseNanos;
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }
    return probeNanos;
  }

  /** Returns an entry that changes nothing. */
  byte[] restated() {
    return entry(level);
  }

  private static byte[] entry(Level level) {
    byte[] entry = Arrays.copyOf(MARK, MARK.length + 1);
    entry[MARK.length] = (byte) level.ordinal();
    return entry;
  }

  /** Applies the entry if it is one that raises the level, and returns whether it was. */
  boolean apply(byte[] entry) {
    if (entry.length != MARK.length + 1
        || !Arrays.equals(entry, 0, MARK.length, MARK, 0, MARK.length)) {
      return false;
    }
    int ordinal = Byte.toUnsignedInt(entry[MARK.length]);
    if (ordinal > Level.CURRENT.ordinal()) {
      throw new IllegalStateException(
          "This group has been upgraded past " + Level.CURRENT + ", and cannot go back");
    }
    if (ordinal > level.ordinal()) {
      level = Level.common(ordinal);
      raised.accept(level);
    }
    return true;
  }

  /** Adds the present level to a role's snapshot. */
  Role.Snapshot addTo(Role.Snapshot snapshot) {
    Level captured = level;
    return folder -> {
      snapshot.writeTo(folder);
      if (captured != Level.V0_3) {
        Files.write(
            folder.resolveSibling(FILE),
            entry(captured),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.SYNC);
      }
    };
  }

  /** Reads the level that lies beside a role's snapshot folder. */
  void restore(Path folder) throws IOException {
    Path file = folder.resolveSibling(FILE);
    if (Files.exists(file) && !apply(Files.readAllBytes(file))) {
      throw new DamagedDiskException("The snapshot file " + file + " is damaged");
    }
  }
}
