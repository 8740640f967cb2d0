package dev.leasehold.internal.key;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The members that share one reservation of a key. Each runs its lambdas, sends the results to the
 * owner, and sends the value that they leave straight to the next.
 */
public final class Relay {
  /** One member's turn, and what has come from it before its predecessors' results. */
  public static final class Turn {
    public final Job request;
    public final List<Job> earlyResults = new ArrayList<>(0);
    private boolean isOver;

    private Turn(Job request) {
      this.request = request;
    }

    /** Whether its member has said that it has no further result. */
    public boolean isOver() {
      return isOver;
    }

    /** Whether the value has reached its member. */
    public boolean hasBegun() {
      return isOver || !earlyResults.isEmpty();
    }
  }

  private final Queue<Turn> turns = new ArrayDeque<>();

  /** The request whose turn it is, until a result shows that the value has reached its member. */
  private @Nullable Job unconfirmed;

  public void add(Job request) {
    request.enter(Stage.AWAITS_RELAY);
    turns.add(new Turn(request));
  }

  /**
   * Keeps a result that has overtaken those which it was computed from, and returns whether it did.
   */
  public boolean keepsForLater(Job result) {
    for (Turn turn : turns) {
      if (turn.request.forward.fromMember() == result.forward.fromMember()
          && turn.request.forward.call() < result.forward.call()) {
        result.enter(Stage.AWAITS_RELAY);
        turn.earlyResults.add(result);
        return true;
      }
    }
    return false;
  }

  /** Notes that a turn which has yet to come here is over at its member. */
  public void endEarly(long request) {
    turns.forEach(turn -> turn.isOver |= turn.request.forward.call() == request);
  }

  /** Begins the next turn, if there is one. */
  public @Nullable Turn next() {
    Turn turn = turns.poll();
    unconfirmed = turn == null ? null : turn.request;
    return turn;
  }

  /** Whether nothing shows yet that the value has reached the member whose turn it is. */
  public boolean isUnconfirmed() {
    return unconfirmed != null;
  }

  /** Hears of a result in the present turn, and returns that turn's request if it is the first. */
  public @Nullable Job confirm() {
    Job request = unconfirmed;
    unconfirmed = null;
    return request;
  }

  /** Returns the turns that have not been taken, the present one first if it is unconfirmed. */
  public List<Turn> untaken() {
    List<Turn> untaken = new ArrayList<>(turns);
    if (unconfirmed != null) {
      untaken.add(0, new Turn(unconfirmed));
    }
    return untaken;
  }
}
