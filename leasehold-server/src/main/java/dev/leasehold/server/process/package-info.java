/**
 * One server process. {@link dev.leasehold.server.process.Server} takes a {@code DataFolder}, and
 * {@code Roles} starts a replica of each group that belongs at its address. {@code ServerMemory}
 * trades with the other servers how far each group has committed, so that one which comes back with
 * less is found out. An empty folder never begins a group by itself: a {@code Ticket} pays for the
 * {@code FirstOrder}, which begins the lease group, and that group's leader orders the rest.
 */
package dev.leasehold.server.process;
