package dev.leasehold.server;

import dev.leasehold.server.monitor.StandardError;
import java.security.Security;

/** What a server sets for its whole JVM, as the library may not in a service's. */
final class ServerJvm {
  private ServerJvm() {}

  /** Call it before anything is logged or looked up. */
  static void prepare() {
    StandardError.install();
    // A restarted pod has a new address under its old name, and for a moment none. Members whose
    // own JVMs still have the old one ask a server.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }
}
