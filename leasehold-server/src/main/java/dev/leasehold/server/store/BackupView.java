package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.BackupMessages.Copied;
import dev.leasehold.server.store.BackupMessages.Copy;
import dev.leasehold.server.store.BackupMessages.Outline;
import dev.leasehold.server.store.BackupMessages.Outlined;
import dev.leasehold.server.store.BackupMessages.Part;
import dev.leasehold.server.store.BackupMessages.ReadSummary;
import dev.leasehold.server.store.BackupMessages.Stretch;
import dev.leasehold.server.store.BackupMessages.SummaryPiece;
import dev.leasehold.server.store.Storage.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One replica's records as they were at a backup's cut. The cut is a step of the log, so all
 * replicas have the same view, and any can go on with the copy. A restart loses it.
 */
final class BackupView {
  /** A view goes once its command has not asked to keep it for this long. */
  static final long IDLE_NANOS = 60 * Timing.SECOND_NANOS;

  /** An answer leaves out what would take it past this size. */
  static final int MOST_ANSWER_BYTES = Message.MAX_BYTES / 8 * 7;

  private static final int PIECE_BYTES = 8 << 20;

  private final ShardState state;
  private final Env env;
  private long ticket;
  private @Nullable Kept kept;
  private long endNanos;
  private boolean copying;

  private record Kept(Storage.View view, byte[] summary, RangeMap map, Screens screens) {}

  BackupView(ShardState state, Env env) {
    this.state = state;
    this.env = env;
  }

  /** Applies a cut. A repeated one changes nothing. */
  void cut(long given) {
    if (given != ticket) {
      close();
      ticket = given;

      kept =
          new Kept(
              state.storage.view(),
              state.summaryBytes(),
              state.holdings.map(),
              state.keepers.screens());
      keep(given);
    }
  }

  void keep(long given) {
    if (given == ticket) {
      endNanos = env.clock().nanos() + IDLE_NANOS;
    }
  }

  /** Whether this is the last cut that has been applied, and the map has not changed since. */
  boolean isAtPresentMap(long given) {
    return given == ticket && kept != null && kept.map.version() == state.holdings.map().version();
  }

  /** Whether this replica has seen no cut since it started, so that another may have a view. */
  boolean mayHaveMissedCut() {
    return ticket == 0;
  }

  /**
   * Answers a request of the command, and returns false if it is not for this view.
   *
   * @param yields whether to read only one stretch at a time
   */
  boolean serve(Caller caller, BackupMessages.Reading request, boolean yields) {
    Kept view = kept;
    if (view == null || request.ticket() != ticket) {
      return false;
    }
    if (request instanceof Outline) {
      answer(caller, view.view.read(records -> outline(view, records.borders())));
    } else if (request instanceof ReadSummary read) {
      answer(caller, view.view.read(unused -> pieceOf(view.summary, read.offset())));
    } else if (copying) {
      caller.busy();
    } else if (request instanceof Copy copy && !copy.stretches().isEmpty()) {
      copying = true;
      List<CompletableFuture<Part>> parts =
          copy.stretches().stream()
              .limit(yields ? 1 : Storage.View.READERS)
              .map(stretch -> view.view.read(records -> partOf(view, stretch, records)))
              .toList();
      answer(
          caller,
          CompletableFuture.allOf(parts.toArray(new CompletableFuture<?>[0]))
              .thenApply(all -> firstOf(parts.stream().map(CompletableFuture::join).toList())));
    }
    return true;
  }

  private void answer(Caller caller, CompletableFuture<? extends Message> answer) {
    Tasks.then(
        answer,
        env,
        found -> {
          copying &= !(found instanceof Copied);
          caller.reply(found);
        });
  }

  private Outlined outline(Kept view, List<byte[]> borders) {
    byte[] summary = view.summary.length <= MOST_ANSWER_BYTES ? view.summary : new byte[0];
    return new Outlined(state.holdings.group(), summary, Stretches.between(borders));
  }

  private static SummaryPiece pieceOf(byte[] summary, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(summary);
    int from = Math.min(offset, summary.length);
    return new SummaryPiece(
        checksum.getValue(),
        summary.length,
        Arrays.copyOfRange(summary, from, from + Math.min(PIECE_BYTES, summary.length - from)));
  }

  /** A part may end with a record of many megabytes. The command asks again for those left out. */
  static Copied firstOf(List<Part> parts) {
    int count = 1;
    for (long bytes = parts.get(0).page().length; count < parts.size(); count++) {
      bytes += parts.get(count).page().length;
      if (bytes > MOST_ANSWER_BYTES) {
        break;
      }
    }
    return new Copied(parts.subList(0, count));
  }

  private Part partOf(Kept view, Stretch stretch, Storage.Frozen records) {
    List<Entry> stored = Stretches.read(stretch, records);
    if (stored.isEmpty()) {
      return new Part(stretch.to(), 0, new byte[0]);
    }
    List<Entry> own = new ArrayList<>(stored.size());
    for (Entry entry : view.screens.shown(stored, records.get(view.screens.marksFor(stored)))) {
      // A move may have brought a record early, or left it behind.
      if (entry.value().length > 0
          && view.map.groupOf(Records.keyOf(entry.key())) == state.holdings.group()) {
        own.add(entry);
      }
    }
    List<Entry> whole = WholeRows.allOf(own);
    return new Part(
        Stretches.after(stored),
        BackupFile.rowsIn(whole),
        whole.isEmpty() ? new byte[0] : BackupFile.pack(whole));
  }

  /** Returns when it needs another turn. */
  long endTurn() {
    if (kept != null && env.clock().nanos() >= endNanos) {
      close();
    }
    return kept == null ? Long.MAX_VALUE : endNanos;
  }

  void close() {
    if (kept != null) {
      kept.view.close();
      kept = null;
    }
  }
}
