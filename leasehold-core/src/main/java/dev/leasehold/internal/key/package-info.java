/**
 * An owned key. {@link dev.leasehold.internal.key.Entry} is what readers see, and all that an idle
 * key has. {@link dev.leasehold.internal.key.KeyState} is the state machine of a key with calls
 * under way. {@link dev.leasehold.internal.key.Ownership} takes keys and gives them up, and {@link
 * dev.leasehold.internal.key.Committer} makes their writes durable.
 */
package dev.leasehold.internal.key;
