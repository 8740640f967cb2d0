/**
 * The coordinator's two roles. {@code LeaseRole} admits, renews and expires members, and keeps the
 * cluster's shape. {@code DirectoryRole} is one partition of the map from keys to owners.
 *
 * <p>Each has a table that only log entries change, and a leader that exists for one term and turns
 * requests into entries. A partition needs nothing of the lease group but its roster of who has
 * expired, which is true at any delay. {@code Waiters} and {@code Recalls} deal with silent owners,
 * and {@code Shedder} with a partition that is full.
 */
package dev.leasehold.server.coordinator;
