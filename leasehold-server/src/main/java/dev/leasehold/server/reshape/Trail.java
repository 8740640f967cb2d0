package dev.leasehold.server.reshape;

import dev.leasehold.server.reshape.MoveMessages.Mark;
import dev.leasehold.server.reshape.MoveMessages.Round;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * The changes to a move's keys in each round of its copy, until the target is known to have them.
 * Every replica of the source keeps one in memory, so that any can go on with the copy. One that
 * starts midway can do so a few rounds later.
 */
final class Trail {
  /** Beyond this the oldest rounds are forgotten, though a new leader might have needed them. */
  static final long MOST_BYTES = 128 << 20;

  final long nonce;
  final Move move;
  final Predicate<Key> moving;

  /** The last rounds, oldest first. The last of them is under way. */
  private final Deque<Changes> rounds = new ArrayDeque<>();

  private Changes present = new Changes();
  private long earlierBytes;
  private long number;
  private Mark reached;
  private long seen;

  Trail(Round first, Predicate<Key> moving) {
    this.nonce = first.nonce();
    this.move = first.move();
    this.moving = moving;
    this.number = first.number();
    this.reached = first.reached();
    rounds.add(present);
  }

  boolean isFollowedBy(Round next) {
    return next.nonce() == nonce && next.number() == number + 1;
  }

  void begin(Round next) {
    earlierBytes += present.bytes();
    present = new Changes();
    rounds.add(present);
    number = next.number();
    reached = next.reached();
    while (rounds.size() > 1 && holdsFrom(reached.round())) {
      forgetOldest();
    }
  }

  /** Hears of a change to any record, and returns false if the round has become too large. */
  boolean add(Key key, Item item) {
    seen++;
    if (moving.test(key)) {
      present.add(item);
      while (rounds.size() > 1 && earlierBytes + present.bytes() > MOST_BYTES) {
        forgetOldest();
      }
    }
    return present.bytes() <= MOST_BYTES;
  }

  private void forgetOldest() {
    earlierBytes -= rounds.remove().bytes();
  }

  long number() {
    return number;
  }

  /** Returns how far the log says that the copy has come. */
  Mark reached() {
    return reached;
  }

  /** Returns how many changes it has heard of, to any key. */
  long seen() {
    return seen;
  }

  Changes present() {
    return present;
  }

  /** Whether it has all changes from the start of a round on. */
  boolean holdsFrom(long round) {
    return number - rounds.size() < round;
  }

  boolean canBeResumed() {
    return reached.rest().length > 0 && holdsFrom(reached.round() + 1);
  }

  /** Returns the changes of a round that it holds, and of those after it that have ended. */
  List<Item> endedFrom(long round) {
    List<Changes> all = List.copyOf(rounds);
    List<Changes> ended = all.subList(all.size() - 1 - (int) (number - round), all.size() - 1);
    if (ended.size() == 1) {
      return ended.get(0).inOrder();
    }
    Changes newest = new Changes();
    ended.forEach(changes -> changes.inOrder().forEach(newest::add));
    return newest.inOrder();
  }
}
