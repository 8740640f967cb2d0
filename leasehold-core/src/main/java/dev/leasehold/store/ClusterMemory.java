package dev.leasehold.store;

/**
 * What a cluster remembers of a store other than the bundled one. The coordinator keeps one
 * <i>mark</i>: a few bytes by which the store can tell its own data from an empty database, a copy
 * or an older state. Only the store reads them.
 *
 * <p>Any thread but the engine's may call these methods. They block for two seconds at most, and
 * throw {@link java.io.UncheckedIOException} if the coordinator has not answered by then.
 */
public interface ClusterMemory {
  /** The most bytes in a mark. */
  int MAX_MARK_BYTES = 1024;

  /** The memory of a store that is opened outside any cluster. It keeps nothing. */
  ClusterMemory NONE =
      new ClusterMemory() {
        @Override
        public byte[] mark() {
          return new byte[0];
        }

        @Override
        public boolean replaceMark(byte[] expected, byte[] next) {
          return true;
        }

        @Override
        public boolean hasOwnedKeys() {
          return false;
        }
      };

  /** Returns the mark. It is empty in a new cluster, and after a rebuild of the coordinator. */
  byte[] mark();

  /** Sets the mark. Returns false, and changes nothing, if the present one is not as expected. */
  boolean replaceMark(byte[] expected, byte[] next);

  /** Whether any member owns a key now, in which case the cluster has a store already. */
  boolean hasOwnedKeys();
}
