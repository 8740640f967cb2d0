import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An exhaustive, bounded model of standing in on the word of the row, beside the directory. It
 * checks safety only. Run it with {@code java OrphanModel.java [scene ...] [no-RULE]}.
 *
 * <p>There is one key, whose value is its version, and three member ids. A claim or a commit never
 * leaves the network, so it may be lost, late or applied many times. A reading may be used at any
 * later time. Time is reduced to order: a member stops counting on its lease, and the coordinator
 * may then end it. The scenes add read copies, loans, purges, claims that name no owner, a rebuilt
 * coordinator, and a directory that trust-disk has set back. All members take the key. To keep the
 * states few, only the second stands in on the row's word, and only the third on the directory's.
 */
public final class OrphanModel {
  static final int MEMBERS = 3;
  static final int EPOCHS = 3;
  static final int VERSIONS = 2;

  /** A rebuilt coordinator issues the last id and the last epoch. */
  static final int NEW_ID = MEMBERS;

  static final int NEW_EPOCH = EPOCHS;
  static final byte UNKNOWN = 0;
  static final byte NOBODY = MEMBERS + 1;

  // What a member does with the key. One that has read the row may come to stand in.
  static final byte IDLE = 0, CLAIMING = 1, SERVING = 2, HAS_READ = 3, STANDING_IN = 4;

  // The state is an array of bytes. These are its places.
  static final int EPOCH = 0, OWNER = 1, VERSION = 2, PURGED = 3, SEEN = 4;
  static final int GRANTEE = 5, LAST_GRANT = 6, SET_BACK = 7, FENCED = 8;

  /** One more than the version that a copy or a promise lets others show, and who gave it. */
  static final int SHOWN_ELSEWHERE = 9, SHARER = 10;

  /** For each epoch, the set of owners that its claims name. */
  static final int CLAIMS = 11;

  /** For each epoch, the set of its commits: a bit for each version, with and without a claim. */
  static final int COMMITS = CLAIMS + EPOCHS + 1;

  static final int FIRST_MEMBER = COMMITS + EPOCHS + 1;
  static final int LEASE = 0, PHASE = 1, ITS_EPOCH = 2, ITS_VERSION = 3, READ_OWNER = 4, SENT = 5;
  static final int PER_MEMBER = 6;
  static final byte HOLDS = 0, LAPSED = 1, ENDED = 2;

  record State(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return Arrays.equals(bytes, ((State) other).bytes);
    }

    @Override
    public int hashCode() {
      // The bytes are so small that Arrays.hashCode would make most states collide.
      long hash = 0;
      for (byte each : bytes) {
        hash = (hash + each) * 0x9E3779B97F4A7C15L;
      }
      return Long.hashCode(hash);
    }
  }

  record Edge(State from, String step, int who) {}

  static Set<String> words;
  static final Map<State, Edge> found = new HashMap<>();
  static final Queue<State> open = new ArrayDeque<>();
  static State current;
  static byte[] s;
  static String broken;

  public static void main(String[] args) {
    words = Set.of(args);
    State first = new State(new byte[FIRST_MEMBER + MEMBERS * PER_MEMBER]);
    first.bytes[PURGED] = 1;
    found.put(first, null);
    for (current = first; current != null; current = open.poll()) {
      s = current.bytes;
      servers();
      for (int id = 1; id <= MEMBERS; id++) {
        if (isAdmitted(id)) {
          lease(id);
          member(id);
        }
      }
    }
    System.out.println("holds, " + found.size() + " states");
  }

  static boolean has(String word) {
    return words.contains(word);
  }

  static int at(int id) {
    return FIRST_MEMBER + (id - 1) * PER_MEMBER;
  }

  static void step(String name, int who, Consumer<byte[]> change) {
    byte[] t = s.clone();
    change.accept(t);
    Edge edge = new Edge(current, name, who);
    if (broken != null) {
      List<String> path = new ArrayList<>();
      for (; edge != null; edge = found.get(edge.from)) {
        path.add(0, edge.step.formatted(edge.who));
      }
      System.out.println("VIOLATION of " + broken + ": " + String.join("; ", path));
      System.exit(1);
    }
    // Requests that can never land again are forgotten.
    for (int epoch = 0; epoch < t[EPOCH] && !has("no-epoch-check"); epoch++) {
      t[COMMITS + epoch] = 0;
      t[CLAIMS + epoch] = has("no-epoch-in-release") ? t[CLAIMS + epoch] : 0;
    }
    for (int epoch = 0; epoch <= EPOCHS && !has("no-version-check"); epoch++) {
      t[COMMITS + epoch] &= (byte) (-1 << (2 * t[VERSION]));
    }
    State next = new State(t);
    if (!found.containsKey(next)) {
      found.put(next, edge);
      open.add(next);
    }
  }

  static void show(byte[] t, int version) {
    broken = version < t[SEEN] ? "P2, a stale read" : null;
    t[SEEN] = (byte) Math.max(t[SEEN], version);
  }

  static boolean isAdmitted(int id) {
    if (id == NEW_ID && has("trust-disk")) {
      return s[SET_BACK] == 1;
    } else if (id == NEW_ID && has("rebuild")) {
      boolean waited = s[at(1) + LEASE] != HOLDS && s[at(2) + LEASE] != HOLDS;
      return s[FENCED] == 1 && (waited || has("no-wait-after-rebuild"));
    }
    // After trust-disk, the second id lives on beside the third, as if it had joined anew.
    return true;
  }

  static boolean isBarred(int epoch) {
    return s[FENCED] == 1 && epoch < NEW_EPOCH;
  }

  static void servers() {
    for (int e = 1; e <= EPOCHS; e++) {
      for (int owner = 0; owner <= NOBODY; owner++) {
        if ((s[CLAIMS + e] >> owner & 1) == 1) {
          claim(e, owner);
        }
      }
      for (int bit = 0; bit < 2 * VERSIONS; bit++) {
        if ((s[COMMITS + e] >> bit & 1) == 1) {
          commit(e, bit / 2 + 1, bit % 2 == 1);
        }
      }
    }
    if (s[SHOWN_ELSEWHERE] > 0) {
      step("a copy or a borrower shows the key", 0, t -> show(t, s[SHOWN_ELSEWHERE] - 1));
      step("the copy or promise ends", 0, t -> t[SHOWN_ELSEWHERE] = t[SHARER] = 0);
    }
    if (has("purges") && s[VERSION] == 0 && s[PURGED] == 0) {
      step("the empty row is purged", 0, t -> {
        t[PURGED] = 1;
        t[OWNER] = has("no-doubt-of-absent-rows") ? NOBODY : UNKNOWN;
      });
    }
    if (has("rebuild") && s[FENCED] == 0) {
      step("a rebuilt coordinator fences the store", 0, t -> {
        t[FENCED] = 1;
        t[GRANTEE] = 0;
        t[LAST_GRANT] = NEW_EPOCH - 1;
      });
    }
    if (has("trust-disk") && s[SET_BACK] == 0 && hasEnded(1)
        && s[at(2) + PHASE] == IDLE && s[SHARER] == 0) {
      step("all members stop, and the directory loses its grants", 0, t -> {
        t[SET_BACK] = 1;
        t[GRANTEE] = t[LAST_GRANT] = 0;
        Arrays.fill(t, CLAIMS, FIRST_MEMBER, (byte) 0);
      });
    }
  }

  /** Whether a claim may be made. An absent row keeps its epoch as the floor. */
  static boolean mayClaim(int epoch, int owner) {
    boolean again = owner == UNKNOWN || owner == NOBODY || owner == s[OWNER]
        || s[OWNER] == UNKNOWN || has("no-one-owner");
    return !isBarred(epoch) && (epoch > s[EPOCH] || (epoch == s[EPOCH] && s[PURGED] == 0 && again));
  }

  static void putClaim(byte[] t, int epoch, int owner) {
    if (owner != UNKNOWN || (epoch > s[EPOCH] && !has("no-clearing-by-plain-claims"))) {
      t[OWNER] = (byte) owner;
    }
    t[EPOCH] = (byte) epoch;
    t[PURGED] = 0;
  }

  static void claim(int epoch, int owner) {
    if (owner == NOBODY && has("no-epoch-in-release")) {
      step("a release lands", 0, t -> t[OWNER] = NOBODY);
    }
    if (!mayClaim(epoch, owner)) {
      return;
    }
    step("a claim of epoch %d lands", epoch, t -> putClaim(t, epoch, owner));
    for (int id = 1; id <= MEMBERS; id++) {
      int m = at(id);
      if (s[m + PHASE] == CLAIMING && s[m + ITS_EPOCH] == epoch && owner == nameIn(id)) {
        step("%d's claim lands, and it serves", id, t -> {
          putClaim(t, epoch, owner);
          t[m + PHASE] = SERVING;
          t[m + ITS_VERSION] = s[VERSION];
        });
      }
    }
  }

  static void commit(int epoch, int version, boolean claims) {
    boolean fits = claims
        ? mayClaim(epoch, NOBODY)
        : (epoch == s[EPOCH] || has("no-epoch-check")) && s[PURGED] == 0 && !isBarred(epoch);
    if (!fits || (version != s[VERSION] + 1 && !(has("no-version-check") && version == s[VERSION]))) {
      return;
    }
    step("a commit of version %d lands", version, t -> {
      broken = version == s[VERSION] ? "P1, a lost write" : null;
      if (claims) {
        putClaim(t, epoch, NOBODY);
      }
      // Its caller may be answered at once. An owner shows nothing while it has a commit out.
      t[VERSION] = t[SEEN] = (byte) version;
      t[COMMITS + epoch] &= (byte) ~(1 << (2 * (version - 1) + (claims ? 1 : 0)));
    });
  }

  static void lease(int id) {
    int m = at(id);
    boolean shares = s[SHARER] == id && !has("no-sharing-within-lease");
    if (s[m + LEASE] == HOLDS && !shares && (id == 1 || has("rebuild"))) {
      step("%d stops counting on its lease", id, t -> t[m + LEASE] = LAPSED);
    }
    if (s[m + LEASE] == LAPSED || (id == 1 && has("no-wait-for-lease"))) {
      step("the coordinator ends %d", id, t -> t[m + LEASE] |= ENDED);
      step("%d stops", id, t -> {
        Arrays.fill(t, m, m + PER_MEMBER, (byte) 0);
        t[m + LEASE] = s[m + LEASE];
      });
    }
  }

  static boolean hasEnded(int id) {
    return (s[at(id) + LEASE] & ENDED) != 0;
  }

  /** The third member's store is a wrapper that passes on only plain claims. */
  static int nameIn(int id) {
    return id == 3 && has("plain-claims") ? UNKNOWN : id;
  }

  /** Whether a member may take it that the epoch of a row which named this owner is over. */
  static boolean isOver(int reader, int owner) {
    if (owner == UNKNOWN || owner == NOBODY) {
      return owner == NOBODY || has("no-doubt-of-unknown-owners");
    }
    return hasEnded(owner) || (has("no-doubt-of-newcomers") && owner > reader);
  }

  static void forget(byte[] t, int m) {
    Arrays.fill(t, m + PHASE, m + PER_MEMBER, (byte) 0);
  }

  static void member(int id) {
    int m = at(id);
    int epoch = s[m + ITS_EPOCH];
    int version = s[m + ITS_VERSION];
    boolean free = s[GRANTEE] == 0 || hasEnded(s[GRANTEE]);
    boolean hearsDirectory = !hasEnded(id) && (s[FENCED] == 0 || id == NEW_ID);
    switch (s[m + PHASE]) {
      case IDLE -> {
        if (hearsDirectory && (free || s[GRANTEE] == id) && s[LAST_GRANT] < EPOCHS
            && (s[FENCED] == 1 || !has("rebuild") || s[LAST_GRANT] < NEW_EPOCH - 1)) {
          step("%d is granted the key", id, t -> {
            t[GRANTEE] = (byte) id;
            t[m + ITS_EPOCH] = ++t[LAST_GRANT];
            t[m + PHASE] = CLAIMING;
            t[CLAIMS + t[LAST_GRANT]] |= (byte) (1 << nameIn(id));
          });
        }
        if (hearsDirectory && s[GRANTEE] == id) {
          step("%d releases the key at the directory", id, t -> t[GRANTEE] = 0);
        }
        if (hearsDirectory && free && s[LAST_GRANT] > 0 && s[SET_BACK] == 0 && id == 3) {
          step("%d stands in on the directory's word", id, t -> {
            t[m + PHASE] = STANDING_IN;
            t[m + ITS_EPOCH] = s[LAST_GRANT];
            t[m + ITS_VERSION] = s[VERSION];
          });
        }
        if (s[EPOCH] > 0 && id == 2) {
          step("%d reads the row", id, t -> {
            t[m + PHASE] = HAS_READ;
            t[m + ITS_EPOCH] = s[EPOCH];
            t[m + ITS_VERSION] = s[VERSION];
            t[m + READ_OWNER] = s[OWNER];
          });
        }
      }
      case HAS_READ -> {
        if (isOver(id, s[m + READ_OWNER])) {
          step("%d stands in on the row's word", id, t -> {
            t[m + PHASE] = STANDING_IN;
            t[m + READ_OWNER] = 0;
            boolean raises = has("no-same-epoch") || (has("no-doubt-of-absent-rows") && s[PURGED] == 1);
            t[m + ITS_EPOCH] = (byte) Math.min(EPOCHS, epoch + (raises ? 1 : 0));
          });
        }
      }
      default -> {}
    }
    boolean serves = s[m + PHASE] == SERVING;
    boolean standsIn = s[m + PHASE] == STANDING_IN;
    boolean leased = (s[m + LEASE] & LAPSED) == 0 && s[m + SENT] == 0;
    boolean shares = s[SHARER] == id;
    if (leased && (serves || (standsIn && has("no-hiding")))) {
      step("%d shows its value", id, t -> show(t, version));
    }
    if (leased && s[SHARER] == 0 && has("sharing")
        && (serves || (standsIn && has("no-sharing-only-grants")))) {
      step("%d gives a read copy, or a loan's promise", id, t -> {
        t[SHOWN_ELSEWHERE] = (byte) (version + 1);
        t[SHARER] = (byte) id;
      });
    }
    // A loan of a key that stands in is committed by its borrower, with a claim.
    for (int claims = 0; claims <= (standsIn ? 1 : 0); claims++) {
      int bit = 2 * version + claims;
      if ((serves || standsIn) && !shares && s[m + SENT] == 0 && version < VERSIONS) {
        step(claims == 1 ? "%d commits, with a claim" : "%d commits", id, t -> {
          t[COMMITS + epoch] |= (byte) (1 << bit);
          // One that stands in needs no answer here: its next write is like any first one.
          t[m + SENT] = 1;
          if (standsIn) {
            forget(t, m);
          }
        });
      }
    }
    if (s[m + PHASE] != IDLE && !shares) {
      step("%d drops the key", id, t -> forget(t, m));
    }
    if (serves && (!shares || has("no-unsharing-before-release"))) {
      step("%d gives the key up, and tells the store", id, t -> {
        if (!has("no-drop-before-release")) {
          forget(t, m);
        }
        t[CLAIMS + epoch] |= 1 << NOBODY;
      });
    }
  }
}
