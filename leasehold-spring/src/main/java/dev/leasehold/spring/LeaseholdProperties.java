package dev.leasehold.spring;

import dev.leasehold.MovePolicy;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.util.unit.DataSize;

/**
 * The {@code leasehold.*} properties. One that is absent keeps the builder's default, and a
 * misspelt one stops the start.
 *
 * @param coordinators The coordinator's replicas, as host:port. Required.
 * @param listen Where other members reach this one, as host:port. Default: a free loopback port.
 * @param advertise The address that others dial, if it is not the one listened on.
 * @param plaintext Allows connections to and from other machines with no protection at all.
 * @param tls Mutual TLS.
 * @param postgres PostgreSQL as the store.
 * @param timeout The longest that a call waits. Default: 3s.
 * @param startTimeout How long the start waits for the coordinator and the store. Default: 30s.
 * @param maxMemory The cap on the memory of owned keys. Default: a third of the heap.
 * @param maxInFlight The cap on calls in flight. Default: 32768.
 * @param movePolicy When keys move to the processes that use them. Default: adaptive.
 * @param callbackExecutor The name of the Executor bean on which futures complete.
 * @param http Serves the member to other languages.
 */
@ConfigurationProperties(prefix = "leasehold", ignoreUnknownFields = false)
public record LeaseholdProperties(
    @DefaultValue List<String> coordinators,
    @Nullable String listen,
    @Nullable String advertise,
    boolean plaintext,
    @Nullable Tls tls,
    @Nullable Postgres postgres,
    @Nullable Duration timeout,
    @Nullable Duration startTimeout,
    @Nullable DataSize maxMemory,
    @Nullable Integer maxInFlight,
    @Nullable MovePolicy movePolicy,
    @Nullable String callbackExecutor,
    @Nullable Http http) {

  /**
   * The HTTP server of leasehold-http.
   *
   * @param listen Where it listens, as host:port. Setting this turns it on.
   * @param tls Its own TLS files. Clients show no certificate.
   * @param plaintext Allows other machines without TLS, so that tokens travel in clear.
   * @param maxConnections The cap on open connections. Default: 4096.
   */
  public record Http(
      @Nullable String listen,
      @Nullable Tls tls,
      boolean plaintext,
      @Nullable Integer maxConnections) {}

  /**
   * The paths of three PEM files.
   *
   * @param certificate This process's certificate.
   * @param key Its private key.
   * @param authority The authority to trust.
   */
  public record Tls(
      @Nullable String certificate, @Nullable String key, @Nullable String authority) {}

  /**
   * A PostgreSQL database.
   *
   * @param url The JDBC URL.
   * @param username The user, if it is not in the URL.
   * @param password The password, if it is not in the URL.
   * @param durableWithout The safeguards whose job the service does in another way: fsync,
   *     full_page_writes, standby_fsync.
   */
  public record Postgres(
      @Nullable String url,
      @Nullable String username,
      @Nullable String password,
      @DefaultValue List<String> durableWithout) {
    /** Leaves out whatever may hold the password. */
    @Override
    public String toString() {
      return "Postgres[username=" + username + "]";
    }
  }
}
