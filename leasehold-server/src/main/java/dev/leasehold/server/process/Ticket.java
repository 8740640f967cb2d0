package dev.leasehold.server.process;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * An operator's permission to begin a coordinator once. A first start and a start on lost disks
 * look the same to the servers, so only this tells them apart.
 */
public interface Ticket {
  /** Whether it has yet to be used. */
  boolean isValid();

  /** Destroys it for good, and returns whether this call did. Only then may the order be given. */
  boolean use();

  /** Returns a ticket that lasts as long as this process, for a caller that is its own operator. */
  static Ticket inMemory() {
    AtomicBoolean valid = new AtomicBoolean(true);
    return new Ticket() {
      @Override
      public boolean isValid() {
        return valid.get();
      }

      @Override
      public boolean use() {
        return valid.getAndSet(false);
      }

      @Override
      public String toString() {
        return "this process's own ticket";
      }
    };
  }
}
