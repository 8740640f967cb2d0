/**
 * Runs the timers that are due. The coordinator gives each sector of the keys to one member, whose
 * {@link dev.leasehold.internal.due.TimerRunner} reads that sector's due timers from the store, and
 * makes an ordinary write of each. Nothing here decides whether a timer takes effect once: a second
 * run, by this member or another, only wastes work.
 */
package dev.leasehold.internal.due;
