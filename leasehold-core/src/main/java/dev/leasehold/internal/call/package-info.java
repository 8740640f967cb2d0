/**
 * The calling half of a member: a call from its admission to its outcome. {@link
 * dev.leasehold.internal.call.Router} finds the key's owner and keeps the deadline, and each kind
 * of call says what to ask.
 */
package dev.leasehold.internal.call;
