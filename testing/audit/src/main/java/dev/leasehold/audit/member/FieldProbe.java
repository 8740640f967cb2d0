package dev.leasehold.audit.member;

import static dev.leasehold.audit.member.LimitProbe.persist;
import static dev.leasehold.audit.member.LimitProbe.require;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.Table;

/** Checks that a JSON field survives the writes of a build that lacks it, at either size. */
final class FieldProbe {
  record Older(String text) {}

  record Newer(String text, int level) {}

  private FieldProbe() {}

  static void run(Leasehold first, LeaseholdBuilder settings) {
    try (Leasehold second = settings.start()) {
      check(
          first.table("fields", Codecs.json(Older.class)),
          second.table("fields", Codecs.json(Newer.class)));
    }
  }

  private static void check(Table<Older> older, Table<Newer> newer) {
    for (String text : new String[] {"x", "x".repeat(1 << 20)}) {
      persist(() -> newer.put("key", new Newer(text, 7)));
      persist(() -> older.put("key", new Older(text + 1)));
      persist(() -> older.update("key", old -> new Older(text + 2)));
      persist(() -> older.compareAndSet("key", new Older(text + 2), new Older(text + 3)));
      persist(() -> require("an unknown field", new Newer(text + 3, 7).equals(newer.get("key"))));
    }
  }
}
