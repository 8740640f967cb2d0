package dev.leasehold.internal.watch;

import dev.leasehold.store.Key;

/** One open watch, as the engine sees it. Its caller's threads change it too. */
public interface Watcher {
  Key key();

  boolean isClosed();

  /** Whether its caller is waiting for a state. */
  boolean wantsState();

  /** Whether it needs the present state, even if that has not changed. */
  boolean wantsReread();

  /** Hears that the key may change, or has, and that no new state will be found at once. */
  void lostTrack();

  /** Takes a state that was read after every one before it. It may be the same as the last. */
  void found(FoundState state);
}
