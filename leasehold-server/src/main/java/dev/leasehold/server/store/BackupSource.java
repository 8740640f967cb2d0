package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.BackupMessages.Cut;
import dev.leasehold.server.store.BackupMessages.Held;
import dev.leasehold.server.store.BackupMessages.Hold;
import dev.leasehold.server.store.BackupMessages.Page;
import dev.leasehold.server.store.BackupMessages.Release;
import dev.leasehold.server.store.BackupMessages.Scan;
import dev.leasehold.server.store.Steps.Tick;
import dev.leasehold.server.store.Storage.Entry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in a backup. Every shard is held, then every shard is cut, then every shard is
 * released. If no hold was broken, no commit landed anywhere between the first cut and the last, so
 * the views show the whole store at one moment.
 */
final class BackupSource {
  /** The longest that commits are refused, if the backup command dies or is slow. */
  private static final long HOLD_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  /** The command asks for an empty page of each view that it has not come to yet. */
  static final long IDLE_VIEW_NANOS = 60_000 * Timing.MILLISECOND_NANOS;

  private final ShardState state;
  private final Proposals proposals;
  private final Attempts attempts;
  private final Env env;
  private long backup;
  private long ticket;
  private long heldUntilNanos;
  private boolean released;
  private Storage.@Nullable View view;
  private Screens viewScreens = new Screens(Map.of());
  private long viewMapVersion;
  private long viewUsedNanos;
  private boolean scanning;

  BackupSource(ShardState state, Proposals proposals, Attempts attempts, Env env) {
    this.state = state;
    this.proposals = proposals;
    this.attempts = attempts;
    this.env = env;
  }

  boolean holdsCommits() {
    return heldUntilNanos != 0 && env.clock().nanos() < heldUntilNanos;
  }

  void handle(Caller caller, Message request) {
    if (request instanceof Hold hold) {
      hold(caller, hold.backup());
    } else if (request instanceof Cut cut) {
      caller.verdict(cut.ticket() == ticket && cut());
    } else if (request instanceof Release release) {
      release(caller, release.ticket());
    } else if (request instanceof Scan scan) {
      scan(caller, scan);
    }
  }

  private void hold(Caller caller, long asked) {
    if (asked != backup) {
      closeView();
      backup = asked;
      ticket = env.random().nextLong();
      heldUntilNanos = env.clock().nanos() + HOLD_NANOS;
      released = false;
    }
    if (!holdsCommits()) {
      caller.verdict(false);
    } else if (attempts.isSettled()) {
      Held held = new Held(ticket);
      proposals.propose(Tick.BARRIER, outcome -> caller.reply(held));
    } else {
      caller.busy();
    }
  }

  private boolean cut() {
    if (view == null && holdsCommits()) {
      state.saveSummary();
      view = state.storage.view();
      viewScreens = state.keepers.screens();
      viewMapVersion = state.holdings.map().version();
      viewUsedNanos = env.clock().nanos();
    }
    return view != null;
  }

  private void release(Caller caller, long given) {
    if (given == ticket && holdsCommits()) {
      heldUntilNanos = 0;
      // The command holds the shards of the view's map. A later one may have another, which
      // commits.
      released = viewMapVersion == state.holdings.map().version();
    }
    boolean unbroken = given == ticket && released;
    // The barrier shows that no other replica led, and took commits, during the hold.
    proposals.propose(Tick.BARRIER, outcome -> caller.verdict(unbroken));
  }

  private void scan(Caller caller, Scan scan) {
    if (scan.ticket() != ticket || view == null) {
      caller.verdict(false);
    } else if (scanning) {
      caller.busy();
    } else {
      scanning = true;
      viewUsedNanos = env.clock().nanos();
      Storage.View scanned = view;
      Tasks.then(
          scanned.scan(scan.from(), Records.endFrom(scan.from())),
          env,
          page -> answer(caller, scanned, page));
    }
  }

  private void answer(Caller caller, Storage.View scanned, List<Entry> page) {
    if (!scanned.equals(view)) {
      scanning = false;
      caller.verdict(false);
      return;
    }
    Screens screens = viewScreens;
    Tasks.then(
        scanned.get(screens.marksFor(page)).thenApply(marks -> screens.shown(page, marks)),
        env,
        shown -> {
          scanning = false;
          caller.reply(new Page(shown));
        });
  }

  void closeIdleView(long now) {
    if (now - viewUsedNanos >= IDLE_VIEW_NANOS) {
      closeView();
    }
  }

  void closeView() {
    if (view != null) {
      view.close();
      view = null;
    }
  }
}
