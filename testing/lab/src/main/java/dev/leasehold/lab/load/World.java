package dev.leasehold.lab.load;

import dev.leasehold.lab.history.State;
import java.io.Serializable;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The keys of a run, and which members use them. Every process computes the same.
 *
 * <p>Guild banks come first, hottest first. Players follow in rows, with one player of each row at
 * home in each member. Then come the extra keys: the catalogue, and the players who have yet to log
 * in. Last come the quiet keys, which the workload leaves alone.
 *
 * @param keys how many there are in all
 * @param quietRate the calls a second on the quiet keys
 * @param idPercent the share of writes that carry a request id
 */
public record World(
    Workload workload,
    int members,
    int keys,
    int extraKeys,
    int quietRate,
    double idPercent,
    long seed)
    implements Serializable {
  /** The key that gets the most operations from several members, in every workload. */
  public static final int HOTTEST_KEY = 0;

  public static final int USUAL_ID_PERCENT = 5;

  private static final int QUIET_KEYS_PER_MEMBER = 256;
  private static final long SCATTERING_PRIME = 2_654_435_761L;
  private static final int BANK_PERCENT = 3;
  private static final int BANK_SHARERS = 50;
  private static final int ACCOUNT_BYTES = 32;
  private static final int BANK_BYTES = 256;
  private static final int INVENTORY_BYTES = 512;
  private static final int MATCH_BYTES = 1024;
  private static final int CATALOGUE_BYTES = 4096;
  private static final int MATCH_ONE_IN = 20;

  // Random, so that no store gains by compressing the padding.
  private static final String LETTERS =
      new Random(1)
          .ints(1 << 16, 'a', 'z' + 1)
          .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
          .toString();

  public World {
    if (members < 1 || members > Short.MAX_VALUE) {
      throw new IllegalArgumentException("--members must be from 1 to " + Short.MAX_VALUE);
    }
    if (quietRate < 0) {
      throw new IllegalArgumentException("--quiet-rate must be at least 0");
    }
    if (!(idPercent >= 0 && idPercent <= 100)) {
      throw new IllegalArgumentException("--ids must be from 0 to 100");
    }
    if (keys - extraKeys - quietKeys(members, quietRate) < 4 * members) {
      throw new IllegalArgumentException("--keys must be at least four times --members");
    }
  }

  /** Makes a world with no extra keys. */
  public World(Workload workload, int members, int keys, long seed) {
    this(workload, members, keys, 0, 0, USUAL_ID_PERCENT, seed);
  }

  /** Returns how many quiet keys that rate needs, so that none gets over a call a second. */
  public static int quietKeys(int members, int quietRate) {
    return quietRate <= 0 || members < 1
        ? 0
        : members * Math.max(QUIET_KEYS_PER_MEMBER, quietRate / members + 1);
  }

  /** Returns this world with more extra keys. Its last ones then lie beyond all of this one's. */
  public World withMoreKeys(int more) {
    return new World(workload, members, keys + more, extraKeys + more, quietRate, idPercent, seed);
  }

  int firstQuiet() {
    return keys - quietKeys(members, quietRate);
  }

  public boolean isQuiet(int key) {
    return key >= firstQuiet() && key < keys;
  }

  /** Returns how many rows of players follow the live ones. */
  int spareRows() {
    return extraKeys / members;
  }

  /** Returns the row of the newcomers of that number. They are far apart, as real ones would be. */
  int rowOfNewcomers(int number) {
    return rows() + scatter(number, spareRows());
  }

  /** Maps the numbers below a bound to the same numbers, with neighbours far apart. */
  static int scatter(int number, int bound) {
    return (int) (number * SCATTERING_PRIME % bound);
  }

  /** Returns the number of the first extra key, which is how many players and banks there are. */
  public int firstExtra() {
    return firstQuiet() - extraKeys;
  }

  public boolean inCatalogue(int key) {
    return workload == Workload.CATALOGUE
        && key >= firstExtra()
        && key < firstExtra() + Workload.CATALOGUE_KEYS;
  }

  /** Returns how many players each member is home to. */
  int rows() {
    return (firstExtra() - Math.max(1, (int) ((long) firstExtra() * BANK_PERCENT / 100))) / members;
  }

  int banks() {
    return firstExtra() - rows() * members;
  }

  /** Returns how many members use each bank. */
  int sharers() {
    return Math.min(members, BANK_SHARERS);
  }

  boolean shares(int member, int bank) {
    return Math.floorMod(member - home(bank), members) < sharers();
  }

  /** Returns the member that loads a key: a player's home, or the first of a bank's sharers. */
  public int home(int key) {
    int banks = banks();
    return key < banks ? draw(key, members) : (key - banks) % members;
  }

  /** Returns which of the surviving members a key's player goes to when its own has failed. */
  public int refuge(int key, int survivors) {
    return draw(~key, survivors);
  }

  /** Returns the keys that a member loads. */
  public int[] keysOf(int member) {
    int banks = banks();
    return IntStream.concat(
            IntStream.range(0, banks).filter(bank -> draw(bank, members) == member),
            IntStream.iterate(banks + member, key -> key < keys, key -> key + members))
        .toArray();
  }

  /** Returns the value that a key is loaded with. */
  public Value firstValue(int key) {
    int bytes = valueBytes(key);
    int from = draw(key, LETTERS.length() - CATALOGUE_BYTES);
    return new Value(State.initial(key), LETTERS.substring(from, from + bytes - Value.STATE_BYTES));
  }

  private int valueBytes(int key) {
    if (workload.isMarket()) {
      return ACCOUNT_BYTES;
    } else if (key < banks()) {
      return BANK_BYTES;
    } else if (inCatalogue(key)) {
      return CATALOGUE_BYTES;
    }
    return draw(key, MATCH_ONE_IN) == 0 ? MATCH_BYTES : INVENTORY_BYTES;
  }

  /** Returns a number below {@code bound} that depends only on the seed and {@code subject}. */
  int draw(long subject, int bound) {
    return Math.floorMod(State.tag(State.tag(seed) + subject), bound);
  }
}
