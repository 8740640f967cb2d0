package dev.leasehold.server.coordinator;

import dev.leasehold.internal.shard.HistoryForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.fence.StoreFacts;
import dev.leasehold.server.fence.VersionFloor;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.store.HistorySetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The lease group's copy of the {@link StoreFacts}, which it takes from the shards' answers. So a
 * rebuilt or new coordinator learns them from the store, and a shard that has lost its disks from
 * here. Its log entries hold what has changed, and its file all of it.
 */
final class FactsCopy implements LeasePart {
  private static final byte MARK = 'F';
  private static final String FILE = "store-facts";
  private static final String FORMAT = "Leasehold store facts";
  private static final int MOST_SETTINGS_IN_ENTRY = 500;
  private static final int MOST_SHOWN = 1000;

  private final ReplicatedLog<Runnable> log;
  private final LoggedFlag timersInUse;
  private final Map<String, HistorySetting> settings = new TreeMap<>();
  private long versionFloor;

  /** Whether it has every setting that has been acknowledged, and gets each later one first. */
  private boolean complete;

  /** What this replica has heard since it last began to lead. */
  private Heard heard = new Heard();

  private static final class Heard {
    /** Those that are newer than the logged ones. */
    final Map<String, HistorySetting> settings = new TreeMap<>();

    long versionFloor;

    boolean hasTimers;
    boolean complete;
    boolean logging;
  }

  FactsCopy(ReplicatedLog<Runnable> log, LoggedFlag timersInUse) {
    this.log = log;

    this.timersInUse = timersInUse;
  }

  /** At the leader, takes a shard's facts. */
  void heard(StoreFacts facts) {

    heard.hasTimers |= facts.hasTimers();
    heard.versionFloor = Math.max(heard.versionFloor, facts.versionFloor());
    merge(heard.settings, facts.settings().stream().filter(each -> !isLogged(each)).toList());
  }

  /** At the leader, hears that it has been told all settings by a shard that waits for the copy. */
  void heardAll() {
    heard.complete = true;
  }

  boolean isComplete() {
    return complete || heard.complete;
  }

  boolean isLogged(HistorySetting setting) {
    HistorySetting logged = settings.get(setting.table());
    return logged != null && logged.newer(setting).equals(logged);
  }

  private static void merge(Map<String, HistorySetting> into, Collection<HistorySetting> more) {
    more.forEach(each -> into.merge(each.table(), each, HistorySetting::newer));
  }

  /**
   * At the leader, returns what lets a shard serve in this history. If either of two times may be
   * right, versions pass the later, and histories begin at the earlier.
   */
  Resume resumption(long history, GroupClock.Reading now) {
    heard.versionFloor =
        VersionFloor.after(Math.max(versionFloor, heard.versionFloor), 0, now.latestMillis());
    return new Resume(history, heard.versionFloor, Math.max(0, now.earliestMillis()), settings());
  }

  /** At the leader, returns the newest of each setting. */
  List<HistorySetting> settings() {
    Map<String, HistorySetting> all = new TreeMap<>(settings);
    merge(all, heard.settings.values());
    return List.copyOf(all.values());
  }

  /** At the leader, returns some of those that are on, to show to an operator. */
  List<HistorySetting> someSettings() {
    return settings().stream().filter(HistorySetting::isOn).limit(MOST_SHOWN).toList();
  }

  @Override
  public void stoppedLeading() {
    heard = new Heard();
  }

  @Override
  public long endTurn() {
    byte[] entry = heard.logging ? null : nextEntry();
    if (entry != null) {
      heard.logging = true;
      log.append(entry, () -> heard.logging = false);
    }
    return Long.MAX_VALUE;
  }

  private byte @Nullable [] nextEntry() {
    if (heard.hasTimers && !timersInUse.isSet()) {
      return timersInUse.entry();
    }
    boolean changed = heard.versionFloor > versionFloor || !heard.settings.isEmpty();
    boolean completes =
        heard.complete && !complete && heard.settings.size() <= MOST_SETTINGS_IN_ENTRY;
    return changed || completes
        ? entry(heard.versionFloor, heard.settings.values(), completes)
        : null;
  }

  /** Takes only as many of the settings as fit. */
  private static byte[] entry(
      long versionFloor, Collection<HistorySetting> settings, boolean completes) {
    return Wire.toBytes(
        out -> {
          out.writeByte(MARK).writeByte(Blocks.VERSION).writeLong(versionFloor);
          Wire.putList(
              out,
              settings.stream().limit(MOST_SETTINGS_IN_ENTRY).toList(),
              HistoryForm::putSetting);
          if (completes) {
            out.writeBoolean(true);
          }
        });
  }

  @Override
  public boolean apply(byte[] entry) {
    if (entry[0] != MARK) {
      return false;
    }
    Buffer in = new Buffer(entry).skipBytes(1);
    Blocks.checkVersion("the store's facts", in.readUnsignedByte());
    versionFloor = Math.max(versionFloor, in.readLong());
    merge(settings, Wire.getList(in, HistoryForm::getSetting));
    complete |= in.isReadable() && in.readBoolean();
    heard.settings.values().removeIf(this::isLogged);
    return true;
  }

  @Override
  public Role.Snapshot snapshot() {
    long floor = versionFloor;
    List<HistorySetting> all = List.copyOf(settings.values());
    boolean isComplete = complete;
    if (floor == 0 && all.isEmpty() && !isComplete) {
      return directory -> {};
    }
    return directory -> {
      try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
        for (int from = 0; from <= all.size(); from += MOST_SETTINGS_IN_ENTRY) {
          file.write(new Buffer(entry(floor, all.subList(from, all.size()), isComplete)));
        }
        file.sync();
      }
    };
  }

  @Override
  public void restore(Path directory) throws IOException {
    settings.clear();
    versionFloor = 0;
    complete = false;
    if (Files.exists(directory.resolve(FILE))) {
      try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
        for (Buffer block = file.next(); block != null; block = file.next()) {
          apply(block.toArray());
        }
      }
    }
  }
}
