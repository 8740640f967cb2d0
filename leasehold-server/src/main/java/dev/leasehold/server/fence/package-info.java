/**
 * What the coordinator and the shards share of the rule that the store serves one coordinator: the
 * layout of generations, and the messages by which a shard is fenced.
 */
package dev.leasehold.server.fence;
