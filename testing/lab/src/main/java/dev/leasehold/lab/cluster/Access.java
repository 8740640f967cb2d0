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
 * @param firstPort the port of member 0, which the others' follow, or 0 for any free ones
 * @param postgres the store's JDBC URL, or null if members reach the store through servers
 */
public record Access(
    String coordinators,
    List<String> tlsFiles,
    boolean plaintext,
    String listen,
    int firstPort,
    @Nullable String postgres)
    implements Serializable {
  public static Access of(
      ClusterFile file, String listen, int firstPort, @Nullable String postgres) {
    return new Access(
        Cluster.coordinators(file),
        file.protection().tlsFiles().stream().map(Path::toString).toList(),
        file.protection().mode() == Protection.Mode.PLAINTEXT,
        listen,
        firstPort,
        postgres);
  }

  String addressOf(int member) {
    return listen + ":" + (firstPort == 0 ? 0 : firstPort + member);
  }

  Security security() {
    if (tlsFiles.isEmpty()) {
      return plaintext ? Security.plaintext() : Security.loopbackOnly();
    }
    return Security.pem(
        Path.of(tlsFiles.get(0)), Path.of(tlsFiles.get(1)), Path.of(tlsFiles.get(2)));
  }
}
