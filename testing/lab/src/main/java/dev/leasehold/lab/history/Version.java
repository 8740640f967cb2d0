package dev.leasehold.lab.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known of a key after some number of writes. */
final class Version {
  final State state;
  final Call shownBy;

  /** The writes since the last known version, in no order. */
  List<Write> madeBy = List.of();

  /** The version existed by then. */
  @Nullable Bound existedBy;

  /** The version was not replaced before then. */
  @Nullable Bound lastedUntil;

  Version(State state, Call shownBy) {
    this.state = state;
    this.shownBy = shownBy;
  }
}
