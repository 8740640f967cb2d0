/**
 * A member's side of the coordinator. {@code LeaseKeeper} joins and renews on a thread of its own.
 * {@code Directory} acquires and releases keys for one incarnation, and {@code Locator} asks who
 * owns a key, which needs no lease.
 */
package dev.leasehold.internal.lease;
