/**
 * Reads feeds. A {@link dev.leasehold.internal.feed.Worker} is one subscription's state machine:
 * its {@link dev.leasehold.internal.feed.Sharing} decides which parts of the feed it holds, and its
 * {@link dev.leasehold.internal.feed.Delivery} reads those and hands them to the user's code.
 *
 * <p>A consumer's holders and cursors are the value of one ordinary key, which changes only by
 * compare-and-set. So a worker that has lost a part can no longer move its cursor, and a cursor
 * passes only what a handler has finished.
 */
package dev.leasehold.internal.feed;
