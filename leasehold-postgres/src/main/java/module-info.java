/** Keeps a cluster's data in PostgreSQL. See {@link dev.leasehold.postgres.PostgresStore}. */
module dev.leasehold.postgres {
  requires transitive dev.leasehold;
  requires transitive java.sql;
  requires org.postgresql.jdbc;
  requires org.slf4j;
  requires static org.checkerframework.checker.qual;

  // The driver has no descriptor in which to ask for these.
  requires java.management;
  requires java.naming;

  exports dev.leasehold.postgres;
}
