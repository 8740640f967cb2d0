package dev.leasehold.store;

/**
 * A command that waits for its time, as the store keeps it. The store reads no clock for timers,
 * and never drops one by itself.
 *
 * @param key the key on which it runs. It need not have a row.
 * @param name a key has at most one timer of each name
 * @param token tells it from every other timer that has had this key and name
 * @param dueMillis not negative
 * @param failures how often it has been tried in vain
 * @param command only for people to read
 * @param body only members read it
 */
public record Timer(
    Key key, String name, long token, long dueMillis, int failures, String command, byte[] body) {
  private static final int FIXED_BYTES = 64;

  public Timer {
    if (dueMillis < 0 || failures < 0) {
      throw new IllegalArgumentException(
          "A timer cannot be due at " + dueMillis + " after " + failures + " failures");
    }
  }

  /** Names one very timer of a key. */
  public record Ref(String name, long token) {}

  public Ref ref() {
    return new Ref(name, token);
  }

  /** Whether it is in the second of the store's two queues, where it holds up no healthy timer. */
  public boolean isFailing() {
    return failures > 0;
  }

  /** Returns about how many bytes it holds. */
  public long bytes() {
    long names = (long) key.table().length() + key.name().length() + name.length();
    return FIXED_BYTES + names + command.length() + body.length;
  }
}
