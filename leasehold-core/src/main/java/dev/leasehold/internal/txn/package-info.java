/**
 * Transactions. One member runs each, and the owners of its other keys lend them, so that one
 * commit covers all and no member keeps a log.
 *
 * <p>At the caller, {@link dev.leasehold.internal.txn.RunnerChoice} picks the key at whose owner it
 * runs. There {@link dev.leasehold.internal.txn.Borrower} gathers the other keys in a way that
 * cannot deadlock, and {@link dev.leasehold.internal.key.Loans} lets transactions share them. At
 * each other owner, {@link dev.leasehold.internal.txn.Lender} holds the key still until the loan
 * ends, or fences it if the borrower falls quiet.
 */
package dev.leasehold.internal.txn;
