/**
 * Follows a whole table from one process. A {@code Follower} reads its rows and then its changes,
 * and gives them to a {@code Sink}. A {@code Board} is the sink that ranks them.
 */
package dev.leasehold.internal.mirror;
