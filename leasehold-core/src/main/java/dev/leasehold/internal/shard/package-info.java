/**
 * A member's side of a store that it reaches by messages: the bundled store's shards, or gateways
 * in front of PostgreSQL. A call goes to the shard of its key, a commit to that of its first key,
 * and a scan to all. {@link dev.leasehold.internal.shard.CommitForm} also gives a commit's form in
 * a shard's log.
 */
package dev.leasehold.internal.shard;
