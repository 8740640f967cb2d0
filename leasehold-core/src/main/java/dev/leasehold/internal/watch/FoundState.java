package dev.leasehold.internal.watch;

import dev.leasehold.internal.value.Value;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** What one read of a watched key has found. All of the member's watches on that key share it. */
public final class FoundState {
  private static final byte[] ABSENT = {0};

  public final Value value;
  private byte @Nullable [] digest;

  public FoundState(Value value) {
    this.value = value;
  }

  /** Returns what tells this state from another. It is computed once, however many ask. */
  public byte[] digest() {
    byte[] bytes = value.bytes();
    if (digest == null) {
      try {
        digest = bytes == null ? ABSENT : MessageDigest.getInstance("SHA-256").digest(bytes);
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("Every JDK has SHA-256", e);
      }
    }
    return digest;
  }
}
