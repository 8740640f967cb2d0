/**
 * Puts a member together, on sockets or under simulation, and runs it from its start to its close.
 */
package dev.leasehold.internal.runtime;
