/**
 * The interface for a durable store. Start at {@link dev.leasehold.store.Store}, and test an
 * implementation by extending the test kit's {@code StoreContract}.
 */
package dev.leasehold.store;
