package dev.leasehold.audit.member;

import static dev.leasehold.audit.member.LimitProbe.persist;
import static dev.leasehold.audit.member.LimitProbe.require;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;

/** Checks that a build that lacks a JSON field writes no value that has it, at either size. */
final class FieldProbe {
  record Older(String text) {}

  record Newer(String text, int level) {}

  private FieldProbe() {}

  static void run(Leasehold first, LeaseholdBuilder settings) {
    try (Leasehold second = settings.start()) {
      // The newer build comes first, as before a rollback, or its field would be held.
      Table<Newer> newer = second.table("fields", Codecs.json(Newer.class));
      check(first.table("fields", Codecs.json(Older.class)), newer);
    }
  }

  private static void check(Table<Older> older, Table<Newer> newer) {
    for (String text : new String[] {"x", "x".repeat(1 << 20)}) {
      persist(() -> newer.put("key", new Newer(text, 7)));
      requireRefused(() -> older.put("key", new Older(text + 1)));
      requireRefused(() -> older.update("key", old -> new Older(text + 2)));
      requireRefused(() -> older.compareAndSet("key", new Older(text), new Older(text + 3)));
      persist(() -> require("an unknown field", new Newer(text, 7).equals(newer.get("key"))));
    }
  }

  private static void requireRefused(Runnable write) {
    persist(
        () -> {
          boolean refused = false;
          try {
            write.run();
          } catch (UpdateFailedException e) {
            refused = e.getCause() instanceof CodecException;
          }
          require("a write over an unknown field", refused);
        });
  }
}
