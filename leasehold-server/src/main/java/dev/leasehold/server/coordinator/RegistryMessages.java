package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command's calls to the {@link Registry}. Each may be repeated, and is answered with {@link
 * Registered} once its change has been logged.
 */
public final class RegistryMessages {
  public static final Message.Reader READER = Messages.declaredIn(RegistryMessages.class);

  private RegistryMessages() {}

  /** A call about one group. */
  public sealed interface RegistryCall extends Message {
    GroupId group();
  }

  /** Changes nothing. */
  @Tag(134)
  public record AskRegistry(GroupId group) implements RegistryCall {}

  /** Says that a shard is about to get these replicas. One that has never had keys is to begin. */
  @Tag(135)
  public record AnnounceReplicas(GroupId group, List<Address> replicas) implements RegistryCall {}

  /**
   * Gives up a shard's history for a later one with these replicas.
   *
   * @param seen what the command went by. If the registry has changed since, nothing is done
   */
  @Tag(136)
  public record TrustHistory(
      GroupId group, @Nullable Registration seen, long term, List<Address> replicas)
      implements RegistryCall {}

  /**
   * As {@link TrustHistory}, but on no operator's word. So it is done only for a shard that has
   * begun, and that the coordinator knows never to have had a key.
   */
  @Tag(141)
  public record BeginAgain(GroupId group, Registration seen, long term, List<Address> replicas)
      implements RegistryCall {}

  /** Some groups' registrations. It is also the form in which they are logged and saved. */
  @Tag(137)
  public record Registered(List<Registration> groups) implements Message {}
}
