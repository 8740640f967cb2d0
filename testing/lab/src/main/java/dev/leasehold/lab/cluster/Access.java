package dev.leasehold.lab.cluster;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * What a member needs to reach a cluster.
 *
 * @param clusterFile the path of the file that names the coordinators and the security settings
 * @param listen the host name or address at which the other members reach this one
 * @param postgres the store's JDBC URL, or null for the bundled store
 */
public record Access(String clusterFile, String listen, @Nullable String postgres)
    implements Serializable {}
