package dev.leasehold.store;

import org.jspecify.annotations.Nullable;

/**
 * What the store holds for a key, besides its epoch.
 *
 * @param version rises by one with each commit, and never repeats for a key
 * @param newestRequestMillis the latest issue time of any request that wrote this row; 0 if none
 *     did
 * @param ledger the key's recent receipts, which only members read; empty in a new row
 * @param value null if the key is absent
 */
public record Row(long version, long newestRequestMillis, byte[] ledger, byte @Nullable [] value) {}
