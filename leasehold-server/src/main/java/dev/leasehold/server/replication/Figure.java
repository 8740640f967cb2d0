package dev.leasehold.server.replication;

/**
 * One number that a role shows to monitoring.
 *
 * @param name ends in {@code _total} if the number only rises, until a restart or an election
 */
public record Figure(String name, String meaning, long value) {}
