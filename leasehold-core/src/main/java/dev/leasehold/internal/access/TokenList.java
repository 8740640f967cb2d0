package dev.leasehold.internal.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All of a cluster's tokens, as they are stored. A secret is {@code lh_NAME_} and 64 hex digits.
 */
public record TokenList(Map<String, Token> tokens) {
  private static final String PREFIX = "lh_";
  private static final int SECRET_BYTES = 32;

  /** Returns the token that has this secret, or null. */
  public @Nullable Token find(String secret) {
    int end = secret.lastIndexOf('_');
    Token token =
        secret.startsWith(PREFIX) && end >= PREFIX.length()
            ? tokens.get(secret.substring(PREFIX.length(), end))
            : null;
    // The time of this comparison tells only of a digest, from which no secret follows.
    return token != null && token.digests().contains(digestOf(secret)) ? token : null;
  }

  static String newSecret(String name) {
    byte[] random = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(random);
    return PREFIX + name + "_" + HexFormat.of().formatHex(random);
  }

  static String digestOf(String secret) {
    return sha256(secret.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns it in hex digits. */
  public static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
