package dev.leasehold.internal.api;

import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Ranking;
import dev.leasehold.internal.index.ClassView;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.FieldCheck;
import dev.leasehold.internal.index.FieldSurvey;
import dev.leasehold.internal.mirror.Board;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A {@link Board}, and the mirror that fills it. */
final class TableRanking implements Ranking {
  private final TableCalls<?> calls;
  private final Board board;
  private final TableMirror mirror;

  /** Starts one, and waits for at most the timeout until it is ready. */
  TableRanking(Gate gate, TableCalls<?> calls, Definition given) {
    FieldCheck.requireScore(given, calls.codec);
    this.calls = calls;
    Definition order = FieldSurvey.inFull(given, calls.codec).reversed();
    board = new Board(order, new ClassView(order, calls.codec, calls.table.schema));
    mirror = new TableMirror(gate, calls, board);
    mirror.follower.catchUp(gate.timeoutNanos).exceptionally(late -> null).join();
  }

  private Board board() {
    if (!mirror.follower.isOpen()) {
      throw new NotAppliedException("The ranking of '" + calls.table.name + "' is closed");
    }
    return board;
  }

  @Override
  public String tableName() {
    return calls.table.name;
  }

  @Override
  public long size() {
    return board().size();
  }

  @Override
  public List<Place> from(long rank, int count) {
    if (rank < 1) {
      throw new IllegalArgumentException("The best rank is 1, so there is no rank " + rank);
    }
    return board().from(rank, checked(count));
  }

  @Override
  public Optional<Place> placeOf(String key) {
    return around(key, 0).stream().findAny();
  }

  @Override
  public List<Place> around(String key, int neighbours) {
    return board().around(calls.key(key).name(), checked(neighbours));
  }

  private static int checked(int count) {
    if (count < 0 || count > Limits.MAX_INDEX_PAGE) {
      throw new IllegalArgumentException(
          "A ranking gives 0 to " + Limits.MAX_INDEX_PAGE + " places at a time, not " + count);
    }
    return count;
  }

  @Override
  public boolean isReady() {
    return mirror.isReady() && board.isShown();
  }

  @Override
  public Duration lag() {
    return mirror.lag();
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return mirror.catchUp();
  }

  @Override
  public void close() {
    mirror.close();
    board.clear();
  }
}
