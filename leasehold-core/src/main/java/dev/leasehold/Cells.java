package dev.leasehold;

/** The keys of a transaction, in the order in which its caller listed them. */
public interface Cells {
  /** Returns the number of keys. */
  int size();

  /** Returns one of the keys. {@code V} must be the type of its table's values. */
  <V> Cell<V> at(int index);
}
