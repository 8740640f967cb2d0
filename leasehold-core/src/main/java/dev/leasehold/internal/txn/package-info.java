/**
 * Transactions. One member runs each, and the owners of its other keys lend them, so that one
 * commit covers all.
 */
package dev.leasehold.internal.txn;
