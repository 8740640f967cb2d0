/**
 * A shard of the bundled store.
 *
 * <p>{@link dev.leasehold.server.store.ShardRole} is one replica. All replicas apply the same steps
 * to a {@code ShardState}: {@code Rows} checks epochs and versions against {@code Heads}, which are
 * in memory so that a commit reads nothing, and writes {@code Records} to a {@code Storage}. That
 * storage need not survive a crash, since the log and the snapshots do. {@code Lookahead} overlaps
 * the cache misses of an entry's steps. Only the leader reads a head that is not in memory, and its
 * entries bring the others their {@code KnownHeads}.
 *
 * <p>The {@code Leader} turns requests into steps. Reads wait in {@code Queries} until it knows
 * that it leads, and {@code RowReads} and {@code Scans} keep them from holding commits up. {@code
 * Attempts} and {@code LockWaits} are the two sides of a commit that spans shards. {@code Upkeep}
 * moves the horizon and purges idle keys. {@code Backups}, {@code BackupCut} and {@code Restore}
 * are the command's side of a backup, and {@code BackupSource} and {@code BackupView} the shard's.
 *
 * <p>Commits attach records to their keys: receipts, history, entries of feeds and timers. Each
 * {@code Kind} of them has a layout, which says what its records' keys mean, and a {@code Keeper},
 * which does all that a replica does with them. {@code Kinds} lists the kinds. {@code Families}
 * keeps the records that expire together in files of their own.
 */
package dev.leasehold.server.store;
