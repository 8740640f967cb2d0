/**
 * Bytes over the JDK's non-blocking sockets: one {@code Poller} for each node, and its {@code
 * Connection}s, with or without TLS. It knows nothing of messages. One thread at a time may use a
 * poller and all that is registered with it, and it need not always be the same thread.
 */
package dev.leasehold.internal.socket;
