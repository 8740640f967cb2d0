package dev.leasehold.internal.api;

import dev.leasehold.Procedure;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Terms;
import java.util.IdentityHashMap;
import java.util.List;

/** Says how a procedure that is called stands to those that this process has registered. */
final class OwnProcedures {
  /**
   * One procedure's standing.
   *
   * @param signature with no terms
   * @param hasNamesake whether other code is registered under its name and version
   */
  record Standing(Signature signature, boolean isRegistered, boolean hasNamesake) {}

  private final List<Procedure<?, ?>> registered;

  /** Nearly every call gives the very object that was registered. It is never changed. */
  private final IdentityHashMap<Procedure<?, ?>, Standing> known = new IdentityHashMap<>();

  OwnProcedures(List<Procedure<?, ?>> registered) {
    this.registered = registered;
    registered.forEach(procedure -> known.put(procedure, find(procedure)));
  }

  Standing standingOf(Procedure<?, ?> procedure) {
    Standing standing = known.get(procedure);
    return standing != null ? standing : find(procedure);
  }

  private Standing find(Procedure<?, ?> procedure) {
    Signature signature = Signature.of(procedure, Terms.NONE);
    for (Procedure<?, ?> each : registered) {
      if (each.version() == procedure.version() && each.name().equals(procedure.name())) {
        boolean isSame = each == procedure || each.equals(procedure);
        return new Standing(signature, isSame || registered.contains(procedure), !isSame);
      }
    }
    return new Standing(signature, false, false);
  }
}
