package dev.leasehold.internal.codec;

/** A codec that is not JSON, and can still show which fields some bytes name. */
public interface FieldTrees {
  /** The name under which each object of a tree has the name of its type. */
  String TYPE = "@type";

  /**
   * Returns a {@code LinkedHashMap} of the fields, by their names. Each holds another such map, an
   * {@code ArrayList}, an {@code Optional} of something that has no fields, or an empty text if it
   * is spelt out as unset.
   */
  Object treeOf(byte[] bytes);
}
