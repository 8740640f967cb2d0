package dev.leasehold;

/**
 * The member that owns a key.
 *
 * @param address where the member listens for its peers, as host:port
 * @param local whether it is this process
 */
public record Owner(long member, String address, boolean local) {}
