package dev.leasehold.server.inspect;

import dev.leasehold.internal.inspect.InspectMessages.Evict;
import dev.leasehold.internal.inspect.InspectMessages.Explanation;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.server.coordinator.RosterMessages.Revoke;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code evict}. */
@CommandLine.Command(
    name = "evict",
    description = "Makes an owner give up one key, or a member all of its keys. No value is lost.")
public final class EvictCommand extends InspectCommand {
  private static final long POLL_MILLIS = 100;
  private static final int POLLS = 80;

  @Parameters(arity = "0..1", paramLabel = "TABLE/KEY", description = "The key to free.")
  @Nullable String name;

  @Option(
      names = "--member",
      paramLabel = "ID",
      description =
          "Ends this member's lease instead. If it is running, it joins again with no keys.")
  @Nullable Long member;

  /** {@code member} is null if the key had no owner. */
  record Eviction(@Nullable String key, @Nullable Long member) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(
          key == null
              ? "Member " + member + " has lost its lease, and its keys are free."
              : member == null
                  ? "Nobody owns " + key + ", so there was nothing to do."
                  : "Member "
                      + member
                      + " gave up "
                      + key
                      + ". The next member to use it loads it from the store.");
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    if (name != null && member == null) {
      return evictKey(inquiry, Names.key(name));
    }
    if (name == null && member != null) {
      return evictMember(inquiry, member);
    }
    throw new IllegalArgumentException("Name either a TABLE/KEY or a --member");
  }

  private static Report evictKey(Inquiry inquiry, Key key)
      throws IOException, InterruptedException {
    Placement before = inquiry.locate(key);
    if (before == null) {
      return new Eviction(Names.of(key), null);
    }
    Member owner = before.owner();
    String remedy = "; 'evict --member " + owner.id() + "' frees all of its keys";
    try {
      Evict order = new Evict(key, owner.id(), before.epoch());
      inquiry
          .calls
          .members(
              "Its owner at " + owner.address(), List.of(owner.address()), order, Calls.PATIENCE)
          .await(Explanation.class);
    } catch (IOException e) {
      throw new IOException(e.getMessage() + remedy, e);
    }
    for (int poll = 0; poll < POLLS; poll++) {
      Placement now = inquiry.locate(key);
      if (now == null || now.epoch() != before.epoch()) {
        return new Eviction(Names.of(key), owner.id());
      }
      Thread.sleep(POLL_MILLIS);
    }
    throw new IOException("Its owner has not freed the key at the directory" + remedy);
  }

  /** The lease is left to run out, since the member may be serving reads under it. */
  private static Report evictMember(Inquiry inquiry, long id)
      throws IOException, InterruptedException {
    if (!holdsLease(inquiry, id)) {
      throw new IllegalArgumentException(
          "No member " + id + " holds a lease; 'members' lists those that do");
    }
    for (int poll = 0; poll < POLLS; poll++) {
      inquiry.calls.tell(inquiry.cluster.coordinators(), new Revoke(id));
      Thread.sleep(POLL_MILLIS);
      if (!holdsLease(inquiry, id)) {
        return new Eviction(null, id);
      }
    }
    throw new IOException(
        "Member "
            + id
            + " still holds its lease. About a tenth of the members can be evicted at once; try again");
  }

  private static boolean holdsLease(Inquiry inquiry, long id) throws IOException {
    return inquiry.members().stream().anyMatch(member -> member.id() == id);
  }
}
