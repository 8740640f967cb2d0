package dev.leasehold.internal.receipt;

import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;

/**
 * A receipt that a look-up has found in the store's archive.
 *
 * @param life the key's {@link Ledger#storedLife} when the look-up began
 */
public record Archived(Receipt receipt, Key key, long life) {}
