/**
 * The owning half of a member. {@link dev.leasehold.internal.owner.Host} takes each call as a job,
 * the dispatcher queues it on its key, and the writer runs it.
 */
package dev.leasehold.internal.owner;
