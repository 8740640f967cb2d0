/**
 * Moves ranges of keys between groups while they serve. Shards and directory partitions do it the
 * same way, and differ only in their {@link dev.leasehold.server.reshape.Cargo}.
 *
 * <p>The coordinator keeps a {@link dev.leasehold.server.reshape.Plan}, and its {@link
 * dev.leasehold.server.reshape.Reshaper} has one move made at a time. In a move:
 *
 * <ol>
 *   <li>The source's leader opens a session at the target, and copies the range and whatever
 *       changes in it meanwhile. The source still serves, and the target does not. The copy goes in
 *       rounds that the source logs, so its next leader goes on from the last that arrived.
 *   <li>The source logs a seal. It holds requests for the range, and lets their transactions end.
 *   <li>It sends the last changes, and the target logs that it adopts the range. That step creates
 *       the next version of the map.
 *   <li>The source logs the new map, redirects the requests that it held, and deletes its copy.
 * </ol>
 *
 * <p>So the target's log is the only place where a move is decided, and a newer map is always proof
 * of it. A source that finds itself sealed after an election asks the target to close the session.
 * The answer is either the new map, or the certainty that it may serve again.
 */
package dev.leasehold.server.reshape;
