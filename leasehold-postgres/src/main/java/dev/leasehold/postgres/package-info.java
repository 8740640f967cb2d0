/**
 * The store on PostgreSQL. {@link dev.leasehold.postgres.PostgresStore} is the way in.
 *
 * <p>Opening: {@code JdbcUrl} keeps secrets from the driver's log, {@code Schema} creates or
 * migrates the tables, and {@code Admission} compares a {@code Candidate} server with the anchor
 * that the coordinator keeps. It does so again for any other server that a call reaches.
 *
 * <p>Serving: {@code OpenStore} puts each request in a {@code Lane}. {@code Connections} gives a
 * lane's batch to a free {@code Session}, and {@code Commits} or {@code Loads} turns it into one
 * call of a procedure in the SQL scripts beside these classes. Its answer is passed on once the
 * coordinator has recorded the call, and {@code StandbyCheck} has heard that a standby has it. Each
 * call looks for the earlier ones in {@code Progress}, and so stands for them. {@code Upkeep} keeps
 * the anchor small, and purges. {@code IdsAhead} has the coordinator remember the {@code Dates} of
 * ids that a restore's horizon would not cover.
 *
 * <p>Indexes: {@code IndexColumns} makes the entries of a batch's values, by the {@code Indexes}
 * that the database last named. {@code IndexUpkeep} builds new ones, and {@code IndexReads} queries
 * them.
 */
package dev.leasehold.postgres;
