/**
 * The owner's half of timers: it turns what procedures schedule, cancel and send into attachments
 * of their commits. A write that runs a timer also requires that very timer of the store, and
 * removes it, so it commits once however often it is tried. The package {@code due} starts those
 * writes.
 */
package dev.leasehold.internal.timer;
