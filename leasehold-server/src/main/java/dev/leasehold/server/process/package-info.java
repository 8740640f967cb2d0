/**
 * One server process. {@link dev.leasehold.server.process.Server} takes a {@code DataFolder}, and
 * {@code Roles} starts a replica of each group that belongs at its address. {@code ServerMemory}
 * trades with the other servers which groups have started and how far they have committed, so that
 * a group that comes back with less is found out.
 */
package dev.leasehold.server.process;
