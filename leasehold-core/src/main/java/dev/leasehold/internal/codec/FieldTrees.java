package dev.leasehold.internal.codec;

/** A codec that is not JSON, and can still show which fields a value has set. */
public interface FieldTrees<V> {
  /** The name under which each object of a tree has the name of its type. */
  String TYPE = "@type";

  /**
   * Returns a {@code LinkedHashMap} of the fields that are set, by their names. Each holds another
   * such map, an {@code ArrayList}, or an {@code Optional} of something that has no fields.
   */
  Object treeOf(V value);
}
