/**
 * Runs an actor on real sockets. {@code Node} is the way in, and {@code ActorLoop} takes the turns.
 * {@code LinkTable} keeps an {@code Outbox} for each peer and chooses its {@code Link}, which is
 * one connection with its greeting and frames. {@code Sockets} listens and dials.
 */
package dev.leasehold.internal.net;
