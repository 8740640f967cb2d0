/**
 * A replica's log and vote on disk. {@code FileLog} is a chain of {@code Segment}s of checksummed
 * {@code Records}, in files that {@code SpareFiles} fills ahead and reuses, so that a sync changes
 * none of the file system's own records. Every cut of the log is one write of a {@code Sector}.
 */
package dev.leasehold.server.replication.log;
