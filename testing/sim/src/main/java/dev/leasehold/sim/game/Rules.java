package dev.leasehold.sim.game;

import dev.leasehold.Cell;
import dev.leasehold.Cells;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Procedure;
import dev.leasehold.RefusedException;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The game's procedures. Each takes {@code [request, temper, one effect for each key]} and tells
 * what it saw, in its result, its refusal or its exception.
 */
public final class Rules {
  public static final Command<int[], int[], String> COMMAND =
      new Command<>(
          "change",
          1,
          Trails.CODECS.get(0),
          Codecs.string(),
          (cell, argument) -> run(List.of(cell), argument));

  public static final Transfer<int[], int[], int[], String> TRANSFER =
      new Transfer<>(
          "trade",
          1,
          Trails.CODECS.get(0),
          Codecs.string(),
          (first, second, argument) -> run(List.of(first, second), argument));

  public static final Transaction<int[], String> TRANSACTION =
      new Transaction<>("raid", 1, Trails.CODECS.get(0), Codecs.string(), Rules::run);

  public static final List<Procedure<int[], String>> ALL = List.of(COMMAND, TRANSFER, TRANSACTION);

  public static final Duration BRIEF_LIFE = Duration.ofMillis(40);

  private static final List<Effect> EFFECTS = List.of(Effect.values());

  private Rules() {}

  /** What a request does to one of its keys, if it is applied. */
  public enum Effect {
    KEEP,
    EXTEND,
    DELETE,
    /** Extends it, and lets it live for {@link #BRIEF_LIFE}. Only procedures can. */
    EXTEND_BRIEFLY,
    /** Extends it, and makes it permanent. Only procedures can. */
    EXTEND_FOR_GOOD
  }

  /** Whether a procedure goes through. */
  public enum Temper {
    WILLING,
    /** Refuses or throws on some states, so a retry that runs again may end differently. */
    MOODY,
    REFUSING,
    THROWING
  }

  static int[] argument(Request request) {
    int[] argument = new int[2 + request.effects().size()];
    argument[0] = request.number();
    argument[1] = request.temper().ordinal();
    for (int i = 2; i < argument.length; i++) {
      argument[i] = request.effects().get(i - 2).ordinal();
    }
    return argument;
  }

  /** The body of a lambda. */
  static int @Nullable [] update(int @Nullable [] trail, Request request) {
    mayObject(request.number(), request.temper(), "<" + Trails.print(trail) + ">");
    return request.effects().get(0) == Effect.DELETE
        ? null
        : Trails.extend(trail, request.number());
  }

  /**
   * Reads the trails, one for each key, out of a result or a reason. It is empty if it has none.
   */
  public static List<int @Nullable []> seenIn(String text) {
    List<int @Nullable []> trails = new ArrayList<>();
    int from = text.indexOf('<');
    if (from >= 0) {
      for (String trail : text.substring(from + 1, text.indexOf('>', from)).split(" ", -1)) {
        trails.add(Trails.parse(trail));
      }
    }
    return trails;
  }

  private static String run(Cells cells, int[] argument) {
    List<Cell<int[]>> list = new ArrayList<>();
    for (int i = 0; i < cells.size(); i++) {
      list.add(cells.at(i));
    }
    return run(list, argument);
  }

  private static String run(List<Cell<int[]>> cells, int[] argument) {
    StringJoiner seen = new StringJoiner(" ", "<", ">");
    for (int i = 0; i < cells.size(); i++) {
      Cell<int[]> cell = cells.get(i);
      int[] trail = cell.get();
      seen.add(Trails.print(trail));
      Effect effect = EFFECTS.get(argument[2 + i]);
      if (effect != Effect.KEEP) {
        cell.set(effect == Effect.DELETE ? null : Trails.extend(trail, argument[0]));
      }
      if (effect == Effect.EXTEND_BRIEFLY || effect == Effect.EXTEND_FOR_GOOD) {
        cell.expireAfter(effect == Effect.EXTEND_BRIEFLY ? BRIEF_LIFE : null);
      }
    }
    // It objects after it has made its changes, which must then be undone.
    mayObject(argument[0], Temper.values()[argument[1]], seen.toString());
    return seen.toString();
  }

  private static void mayObject(int request, Temper temper, String seen) {
    int mood = temper == Temper.MOODY ? Math.floorMod(request + seen.hashCode(), 5) : -1;
    if (temper == Temper.THROWING || mood == 0) {
      throw new IllegalStateException(seen);
    }
    if (temper == Temper.REFUSING || mood == 1 || mood == 2) {
      throw new RefusedException(seen);
    }
  }
}
