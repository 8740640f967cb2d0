package dev.leasehold.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What all of one process's sessions know of their database. */
final class Database {
  final Connector connector;

  /** The settings that the operator has declared safe to have off, with commas between them. */
  final String durableWithout;

  final boolean preparesStatements;
  final Progress progress = new Progress();
  final RowAges ages = new RowAges(System::nanoTime);
  final Standbys standbys;

  private volatile @Nullable Admission admission;
  private volatile @Nullable UUID lineage;

  Database(Connector connector, String durableWithout, boolean preparesStatements) {
    this.preparesStatements = preparesStatements;
    this.connector = connector;
    this.durableWithout = durableWithout;
    standbys = new Standbys(connector, durableWithout);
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

    /** Asks the servers that it knows beside the primary. */
    default Standbys.Found standbys() {
      return Standbys.Found.NONE;
    }
  }
}
