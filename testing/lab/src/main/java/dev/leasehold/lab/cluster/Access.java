package dev.leasehold.lab.cluster;

import dev.leasehold.Security;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member needs to reach a cluster.
 *
 * @param tlsFiles the certificate, the key and the authority; empty without TLS
 * @param plaintext whether other machines may connect without TLS
 * @param listen the host name or address at which the other members reach this one
 * @param postgres the store's JDBC URL, or null if members reach the store through servers
 */
public record Access(
    String coordinators,
    List<String> tlsFiles,
    boolean plaintext,
    String listen,
    @Nullable String postgres)
    implements Serializable {
  public static Access of(ClusterFile file, String listen, @Nullable String postgres) {
    return new Access(
        Cluster.coordinators(file),
        file.protection().tlsFiles().stream().map(Path::toString).toList(),
        file.protection().mode() == Protection.Mode.PLAINTEXT,
        listen,
        postgres);
  }

  Security security() {
    if (tlsFiles.isEmpty()) {
      return plaintext ? Security.plaintext() : Security.loopbackOnly();
    }
    return Security.pem(
        Path.of(tlsFiles.get(0)), Path.of(tlsFiles.get(1)), Path.of(tlsFiles.get(2)));
  }
}
