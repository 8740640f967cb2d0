/**
 * An owned key. {@link dev.leasehold.internal.key.Entry} is what readers see of it. An idle key has
 * no more, and is soon stowed by the {@link dev.leasehold.internal.key.Stower} as a record in a
 * large array. {@link dev.leasehold.internal.key.KeyState} is the state machine of a key with calls
 * under way. {@link dev.leasehold.internal.key.Ownership} takes keys and gives them up, and {@link
 * dev.leasehold.internal.key.Committer} makes their writes durable.
 */
package dev.leasehold.internal.key;
