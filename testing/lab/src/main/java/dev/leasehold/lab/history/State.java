package dev.leasehold.lab.history;

/**
 * What every value and every answer in a run carries, so that its history can be checked exactly
 * and without a search.
 *
 * @param writes how many writes the key has had, which gives each answer its place in the key's
 *     order
 * @param digest the exclusive or of those writes' {@linkplain #tag tags}, which tells which writes
 *     they were, even if their callers died before hearing of them
 */
public record State(long balance, long writes, long digest) {
  /** The gold that each key starts with. */
  public static final long INITIAL_BALANCE = 1000;

  /** Stands for a key that was found to have no value. No history with it is right. */
  public static final State ABSENT = new State(0, -1, 0);

  /** Returns the state that a key is loaded with. No two keys have the same. */
  public static State initial(int key) {
    return new State(INITIAL_BALANCE, 0, tag(~(long) key));
  }

  /** Returns 64 well-mixed bits that stand for an operation (the finisher of SplitMix64). */
  public static long tag(long operation) {
    long bits = operation + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  /** Reads what {@link #toString()} wrote, for a refusal, whose only payload is its message. */
  public static State parse(String text) {
    String[] words = text.split(" ", -1);
    return new State(
        Long.parseLong(words[0]), Long.parseLong(words[3]), Long.parseUnsignedLong(words[6], 16));
  }

  /** Whether the key can take this change of balance. A write must be refused if it cannot. */
  public boolean allows(long change) {
    return balance + change >= 0;
  }

  /** Returns the state after an operation has changed the balance. */
  public State after(long operation, long change) {
    return new State(balance + change, writes + 1, digest ^ tag(operation));
  }

  @Override
  public String toString() {
    return balance + " gold after " + writes + " writes, digest " + Long.toHexString(digest);
  }
}
