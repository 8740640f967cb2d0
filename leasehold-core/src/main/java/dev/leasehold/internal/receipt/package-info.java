/**
 * What makes a write take effect once.
 *
 * <p>Each write leaves a receipt that commits with its value. A key's {@link
 * dev.leasehold.internal.receipt.Ledger} holds the recent ones in its row and sends the rest to the
 * store's archive. {@link dev.leasehold.internal.receipt.Receipts} turns a receipt into the answer
 * to a retry, and {@link dev.leasehold.internal.receipt.ReceiptSearch} finds one without owning the
 * key. Nothing here knows how keys are owned or how calls are routed.
 */
package dev.leasehold.internal.receipt;
