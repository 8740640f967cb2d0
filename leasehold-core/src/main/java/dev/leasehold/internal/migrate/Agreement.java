package dev.leasehold.internal.migrate;

import dev.leasehold.CodecException;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.TrialCall;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.peer.TrialMessage.Converted;
import dev.leasehold.internal.peer.TrialMessage.OfferFields;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.Layout;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Versions;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether the running builds can all write a version, and what they mean by it. One of them makes
 * that version's entry, and each of the others is held to it.
 *
 * @param obstacle why the version cannot be written yet
 * @param fields has the version's fields, if it is the newest of any running build
 */
record Agreement(Optional<String> obstacle, Versions fields) {
  static Agreement among(Users users, ClusterAccess cluster, Subject subject, int version) {
    Optional<String> obstacle = users.obstacleTo(version, users.kind().orElse(""));
    Address first = users.memberAt(version).orElse(null);
    Layout layout = users.layoutOf(version);
    if (obstacle.isPresent()) {
      return against(obstacle.get());
    } else if (users.converters(version).isEmpty()) {
      return against("no running member has version " + version);
    } else if (first == null || layout == null) {
      return on(Versions.NONE);
    }
    SchemaEntry entry = cluster.entryOf(subject);
    try {
      if (!cluster.isCurrent()) {
        // A member of release 0.12.0 would not answer. The others complete the entry at the switch.
        return on(entry.versions().withLayout(version, layout));
      }
    } catch (CodecException misfit) {
      return against(differing(first, String.valueOf(misfit.getMessage())));
    }
    Agreement offered = ask(cluster, subject, version, first, entry);
    if (offered.obstacle.isPresent()) {
      return offered;
    }
    Agreement all = ask(cluster, subject, version, null, entry.with(offered.fields));
    return all.obstacle.isPresent() ? all : offered;
  }

  /** Has one member, or all others, add its fields to an entry. Returns what any has made of it. */
  private static Agreement ask(
      ClusterAccess cluster,
      Subject subject,
      int version,
      @Nullable Address member,
      SchemaEntry entry) {
    byte[] bytes = entry.toBytes();
    TrialCall.Answers answers =
        Patience.with(
            () -> cluster.ask(member, subject, n -> new OfferFields(n, subject, version, bytes)));
    byte[] grown = null;
    for (Map.Entry<Address, TrialMessage> answer : answers.given().entrySet()) {
      for (Conversion offer : ((Converted) answer.getValue()).conversions()) {
        grown = offer.bytes();
        if (grown == null) {
          return against(differing(answer.getKey(), offer.problem()));
        }
      }
    }
    return grown == null || !answers.silent().isEmpty()
        ? against("a member has left or does not answer")
        : on(SchemaEntry.of(grown).versions());
  }

  private static String differing(Address member, String problem) {
    return "the member at %s cannot share it. %s".formatted(member, problem);
  }

  private static Agreement on(Versions fields) {
    return new Agreement(Optional.empty(), fields);
  }

  private static Agreement against(String obstacle) {
    return new Agreement(Optional.of(obstacle), Versions.NONE);
  }
}
