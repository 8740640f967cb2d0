/**
 * Runs a {@link dev.leasehold.server.replication.Role} on a Raft group. SOFAJRaft supplies the
 * consensus. The transport, the files of the log and the snapshots, the timers and the choice of
 * threads are this package's.
 *
 * <p>A {@link dev.leasehold.server.replication.Replica} has two threads of its own:
 *
 * <ul>
 *   <li>The role's. {@code Reception} takes calls, {@code RoleHost} runs the role, {@code
 *       LeaderTerm} gathers its entries into rounds, and {@code Succession} hands leadership over.
 *   <li>Raft's. {@code RaftLink} and {@code RaftCalls} stand between JRaft and its peers, and
 *       {@code Pipeline} works off JRaft's queues. {@code Applier} passes commits back to the role.
 * </ul>
 *
 * <p>A {@code DelayWatch} compares this replica's machine with its peers', so that a slow one does
 * not lead.
 *
 * <p>Two rules are added to Raft, both by withholding messages from JRaft. The {@code RestartRule}
 * keeps a replica that may have lost its disk from doing harm. A {@code VotePromise} gives the
 * leader a {@code LeaderLease}, under which it reads with no round.
 */
package dev.leasehold.server.replication;
