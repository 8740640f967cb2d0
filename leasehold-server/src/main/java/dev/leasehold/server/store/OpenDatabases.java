package dev.leasehold.server.store;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The RocksDB databases of this process, whose background work must end before it does.
 *
 * <p>RocksDB joins its threads when the process exits. A compaction that is still running then
 * holds the exit up, and never lets it go on if it calls its Java listener, since the JVM admits no
 * thread by then.
 */
public final class OpenDatabases {
  private static final long PATIENCE_SECONDS = 10;
  private static final Set<RocksDB> OPEN = ConcurrentHashMap.newKeySet();

  /** Databases open and close side by side, but not while their work is being ended. */
  private static final StampedLock CHANGES = new StampedLock();

  private static boolean isEnding;

  private OpenDatabases() {}

  interface Opener {
    RocksDB open() throws RocksDBException;
  }

  static RocksDB open(Opener opener) throws RocksDBException {
    long stamp = CHANGES.readLock();
    try {
      if (isEnding) {
        throw new RocksDBException("the process is ending");
      }
      RocksDB database = opener.open();
      OPEN.add(database);
      return database;
    } finally {
      CHANGES.unlockRead(stamp);
    }
  }

  static void close(RocksDB database) {
    long stamp = CHANGES.readLock();
    try {
      OPEN.remove(database);
      database.close();
    } finally {
      CHANGES.unlockRead(stamp);
    }
  }

  /**
   * Calls off all flushes and compactions, and waits until they have ended. If the disk holds one
   * up, no exit could end, so it kills the process.
   */
  public static void prepareForExit() {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    var unused =
        ended
            .completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS)
            .thenAccept(
                inTime -> {
                  if (!inTime) {
                    killProcess();
                  }
                });
    long stamp = CHANGES.writeLock();
    isEnding = true;
    OPEN.forEach(database -> database.cancelAllBackgroundWork(true));
    CHANGES.unlockWrite(stamp);
    ended.complete(true);
  }

  /** Java has no way to end its own process that skips the exit handlers. */
  private static void killProcess() {
    try {
      new ProcessBuilder("sh", "-c", "kill -KILL " + ProcessHandle.current().pid()).start();
    } catch (IOException e) {
      Runtime.getRuntime().halt(1);
    }
  }
}
