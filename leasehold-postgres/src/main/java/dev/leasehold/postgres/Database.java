package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What all of one process's sessions know of their database. */
final class Database {
  final Connector connector;

  /** The settings that the operator has declared safe to have off, with commas between them. */
  final String durableWithout;

  final Progress progress = new Progress();
  final Lookout lookout = new Lookout(this);
  final RowAges ages = new RowAges(System::nanoTime);

  private volatile @Nullable Admission admission;
  private volatile @Nullable UUID lineage;

  Database(Connector connector, String durableWithout) {
    this.connector = connector;
    this.durableWithout = durableWithout;
  }

  /** Returns what every call must pass, or null if these sessions belong to no store. */
  @Nullable Admission admission() {
    return admission;
  }

  void guardWith(Admission guard) {
    admission = guard;
  }

  /** Returns the data that this process serves, or null until it has opened the store. */
  @Nullable UUID lineage() {
    return lineage;
  }

  void serve(UUID opened) {
    lineage = opened;
  }

  /** Makes a connection. */
  @FunctionalInterface
  interface Connector {
    Connection connect() throws SQLException;

    /** Returns a connector for one session, which may remember where that has been. */
    default Connector forSession() {
      return this;
    }

    /** Hears that the other end has closed a connection, which says nothing against its host. */
    default void dropped() {}

    /** Has the next search for the primary wait for each host in turn, however slow it is. */
    default void passOverNoHost() {}

    /** Returns which of the hosts a session's connector chose last. */
    default int host() {
      return 0;
    }

    /** Returns the hosts among which it looks for the primary, if it knows them. */
    default List<Host> hosts() {
      return List.of();
    }
  }

  /**
   * One of a URL's hosts, or one DataSource, and whether the last search for the primary ended
   * there.
   */
  record Host(Connector connector, BooleanSupplier isPrimary) {}
}
