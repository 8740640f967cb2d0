/**
 * A store gateway: a server with no state, which speaks the bundled store's protocol to members and
 * passes their requests to one {@link dev.leasehold.store.Store} of its own. So the whole fleet
 * shares that store's batches and connections.
 *
 * <p>{@code Gateway} is the process, and {@code GatewayRole} its actor. The store checks every
 * epoch itself, and each request is safe to repeat, so a member may use any gateway, or several at
 * once.
 */
package dev.leasehold.server.gateway;
