/**
 * Work on all of a table's, a topic's or a command's stored items. A {@link Migrator} switches
 * their version and has a {@link Sweep} convert them, and {@link Clearing} deletes a table's keys.
 * All of it blocks, and keeps no progress: what is left to do can be seen in the store.
 */
package dev.leasehold.internal.migrate;
