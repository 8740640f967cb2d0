package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.server.fence.FenceMessages.AskToCopy;
import dev.leasehold.server.fence.FenceMessages.CopyIsDue;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.fence.FenceMessages.SomeSettings;
import dev.leasehold.server.fence.FenceMessages.WaitsForCopy;
import dev.leasehold.server.fence.StoreFacts;
import dev.leasehold.store.HistorySetting;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a leader's answer to a setting of history or a feed until the coordinator has logged
 * it. So that copy lacks none that a caller was told of, should every shard lose its disks.
 */
final class CopiedSettings {
  private static final int MOST_HELD = 4096;

  private final int shard;
  private final Resumption resumption;
  private final Map<String, HistorySetting> copied = new HashMap<>();
  private final Map<Caller, Held> held = new LinkedHashMap<>();

  /** False if the cluster has no coordinator. */
  private final boolean isCopied;

  private @Nullable Address coordinator;

  /** What the coordinator was last told, until it says that it has logged that. */
  private @Nullable StoreFacts told;

  /** The {@link HistoryTables#settingsNoted} at which all were last seen to be copied, or -1. */
  private long allCopiedAt = -1;

  private record Held(List<HistorySetting> settings, Runnable answer) {}

  CopiedSettings(int shard, Resumption resumption, boolean hasCoordinator) {
    this.shard = shard;

    this.resumption = resumption;
    this.isCopied = hasCoordinator;
  }

  /** Gives an answer once these settings, or newer ones, are safe. */
  void await(Caller caller, List<HistorySetting> settings, Runnable answer) {
    if (settings.stream().noneMatch(this::mustWait)) {
      answer.run();
    } else if (held.size() >= MOST_HELD) {
      caller.busy();
    } else {
      held.put(caller, new Held(settings, answer));
      if (coordinator != null) {
        caller.env().send(coordinator, new CopyIsDue(shard));
      }
    }
  }

  private boolean mustWait(HistorySetting setting) {
    return isCopied && isUncopied(setting);
  }

  private boolean isUncopied(HistorySetting setting) {
    HistorySetting copy = copied.get(setting.table());
    return setting.revision() > 0 && (copy == null || !copy.newer(setting).equals(copy));
  }

  void answer(Caller caller, AskToCopy ask) {
    boolean inPages =
        resumption.hasManySettings() && caller.env().level(caller.address()).has(Level.V0_13);
    if (inPages && (ask.heard() == 0 || !caller.address().equals(coordinator))) {
      // This may be a rebuilt coordinator, which must be told everything.
      copied.clear();
      told = null;
      allCopiedAt = -1;
    }
    coordinator = caller.address();
    if (told != null && told.settingsDigest() == ask.copied()) {
      noteCopied(told);
    }
    StoreFacts facts = inPages ? nextPage() : resumption.allFacts();
    told = facts;
    if (facts.settingsDigest() == ask.copied()) {
      noteCopied(facts);
    }
    ShardIs answer = resumption.describe(facts, ask.heard());
    caller.reply(
        inPages && facts.settings().size() == Resumption.MOST_TOLD
            ? new SomeSettings(answer)
            : new WaitsForCopy(answer));
  }

  private StoreFacts nextPage() {
    if (allCopiedAt == resumption.settingsNoted()) {
      return resumption.factsWith(List.of());
    }
    StoreFacts page = resumption.facts(this::isUncopied);
    allCopiedAt = page.settings().isEmpty() ? resumption.settingsNoted() : -1;
    return page;
  }

  private void noteCopied(StoreFacts facts) {
    facts.settings().forEach(each -> copied.put(each.table(), each));
    told = null;
    release();
  }

  private void release() {
    for (var each = held.values().iterator(); each.hasNext(); ) {
      Held next = each.next();
      if (next.settings.stream().noneMatch(this::mustWait)) {
        each.remove();
        next.answer.run();
      }
    }
  }
}
