package dev.leasehold.postgres;

import dev.leasehold.store.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A write, with its key as stored, its commit, and that commit's number in the batch. */
record BatchedWrite(int number, Commit commit, byte[] key, Commit.Write write) {
  /** Returns all that these writes bring of one kind. */
  static <T> List<Brought<T>> gather(
      List<BatchedWrite> writes, Function<Commit.Write, List<T>> kind) {
    List<Brought<T>> all = new ArrayList<>();
    for (BatchedWrite each : writes) {
      for (T item : kind.apply(each.write)) {
        all.add(new Brought<>(each, item));
      }
    }
    return all;
  }

  /** A receipt, a record or the like, and the write that brings it. */
  record Brought<T>(BatchedWrite by, T item) {
    int commit() {
      return by.number;
    }

    byte[] key() {
      return by.key;
    }
  }
}
