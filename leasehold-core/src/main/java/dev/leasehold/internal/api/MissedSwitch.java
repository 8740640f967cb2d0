package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.version.Subject;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;

/**
 * What a member does on finding that a subject has been switched while it had no lease. A migration
 * waits only for members that have one, and so cannot tell a pause from a stop.
 */
final class MissedSwitch {
  private static final Logger LOG = Logs.of(MissedSwitch.class);

  private MissedSwitch() {}

  /**
   * Ends the use of a subject whose new version this build cannot share. Returns false if it had.
   */
  static boolean lose(Gate gate, Subject subject, CodecException reason) {
    String refusal = OpenTables.refusal(subject, reason);
    OwnedKeys owned = gate.entrance.keys();
    if (subject.kind() == Subject.Kind.TABLE) {
      owned.table(subject.name()).admitBy(CompletableFuture.completedFuture(Optional.of(refusal)));
    }
    boolean isNews = owned.schemas.versions.noteLost(subject, refusal);
    if (isNews) {
      LOG.error("This member must be replaced. {}", refusal);
    }
    return isNews;
  }

  /** Has the entry say that this member may have stored the version which it was writing. */
  static void record(Gate gate, Subject subject, int version) {
    Runnable recording =
        () -> {
          while (gate.isOpen()) {
            try {
              new ToolAccess(List.of(gate)).change(subject, now -> now.alsoStoring(version));
              return;
            } catch (NotAppliedException | OutcomeUnknownException e) {
              LOG.warn("This member has yet to record its late writes to {}", subject, e);
            } catch (IllegalStateException hasClosed) {
              return;
            }
          }
        };
    Daemons.of("leasehold-versions", recording).start();
  }
}
