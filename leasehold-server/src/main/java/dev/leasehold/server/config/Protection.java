package dev.leasehold.server.config;

import dev.leasehold.Security;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The cluster file's security settings.
 *
 * @param tlsFiles the certificate, the key and the authority; empty without TLS
 */
public record Protection(Mode mode, List<Path> tlsFiles) {
  public static final Protection LOOPBACK = new Protection(Mode.LOOPBACK, List.of());
  public static final Protection PLAINTEXT = new Protection(Mode.PLAINTEXT, List.of());

  /** The settings that name the TLS files, in order. */
  static final List<String> TLS_SETTINGS = List.of("tls.certificate", "tls.key", "tls.authority");

  /** The values of the {@code security} setting. */
  public enum Mode {
    LOOPBACK,
    PLAINTEXT,
    TLS
  }

  public static Protection tls(Path certificate, Path key, Path authority) {
    return new Protection(Mode.TLS, List.of(certificate, key, authority));
  }

  static Protection read(SettingsText text, Path file) {
    Mode mode = text.has("security") ? text.take("security", Protection::mode) : Mode.LOOPBACK;
    List<String> names = mode == Mode.TLS ? TLS_SETTINGS : List.of();
    return new Protection(
        mode,
        names.stream()
            .map(
                name ->
                    text.take(name, (String path) -> file.toAbsolutePath().resolveSibling(path)))
            .toList());
  }

  private static Mode mode(String text) {
    return Arrays.stream(Mode.values())
        .filter(mode -> mode.name().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("write loopback, plaintext or tls"));
  }

  /** Reads the TLS files, if there are any. */
  public Security load() {
    return switch (mode) {
      case LOOPBACK -> Security.loopbackOnly();
      case PLAINTEXT -> Security.plaintext();
      case TLS -> Security.pem(tlsFiles.get(0), tlsFiles.get(1), tlsFiles.get(2));
    };
  }
}
