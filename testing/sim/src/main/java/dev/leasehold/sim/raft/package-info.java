/**
 * A small Raft in the place of SOFAJRaft, whose threads and clocks no seed controls. It takes the
 * same messages and calls, so everything around it is the production code. It has no snapshots, and
 * each write is synced at once.
 */
package dev.leasehold.sim.raft;
