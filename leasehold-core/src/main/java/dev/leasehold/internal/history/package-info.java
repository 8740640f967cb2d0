/**
 * Each key's history. The {@link dev.leasehold.internal.history.Recorder} makes a record of each
 * applied write, which the store files with the write's commit. A record says how to {@link
 * dev.leasehold.internal.history.Undo} its write, so {@link dev.leasehold.internal.history.KeyPast}
 * rebuilds values backwards from the key's row, and needs no record that is older than the value.
 *
 * <p>The store holds the setting, and rejects a commit that lacks records. So what a member
 * believes of the setting decides only whether a commit has to be made twice.
 */
package dev.leasehold.internal.history;
