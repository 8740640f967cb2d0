package dev.leasehold.server.inspect;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.CountKeys;
import dev.leasehold.internal.lease.DirectoryMessages.KeyCounts;
import dev.leasehold.internal.lease.DirectoryMessages.Locate;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.coordinator.RosterMessages.ListMembers;
import dev.leasehold.server.coordinator.RosterMessages.ListRunning;
import dev.leasehold.server.coordinator.RosterMessages.MemberAge;
import dev.leasehold.server.coordinator.RosterMessages.Members;
import dev.leasehold.server.coordinator.RosterMessages.Running;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The questions that the commands put to a cluster. It never joins, so it can own no key. */
final class Inquiry {
  /** What one more connection, with its TLS handshake, may add to the wait for all members. */
  private static final Duration PER_MEMBER = Duration.ofMillis(20);

  /** How many members are asked at once to read another store, in case one is dead. */
  private static final int RELAYS = 3;

  final ClusterFile cluster;
  final Calls calls;
  private @Nullable LiveGroups liveGroups;

  /** The members' answers by id, and for each of the others a sentence on why there is none. */
  record Answers<T>(Map<Long, T> byMember, List<String> problems) {}

  Inquiry(ClusterFile cluster, Calls calls) {
    this.cluster = cluster;
    this.calls = calls;
  }

  LiveGroups liveGroups() {
    if (liveGroups == null) {
      liveGroups = LiveGroups.ask(cluster);
    }
    return liveGroups;
  }

  Members leases() throws IOException {
    return calls.leader(groups(Group.Kind.LEASES).get(0), new ListMembers()).await(Members.class);
  }

  Running running() throws IOException {
    Message answer =
        calls.leader(groups(Group.Kind.LEASES).get(0), new ListRunning()).await(Message.class);
    return answer instanceof Members older
        ? new Running(older.members().stream().map(each -> each.member().address()).toList(), true)
        : (Running) answer;
  }

  /** Returns the gateways that serve now. */
  List<Address> gateways() throws IOException {
    return calls
        .leader(groups(Group.Kind.LEASES).get(0), new ListGateways())
        .await(Gateways.class)
        .serving();
  }

  List<Member> members() throws IOException {
    return leases().members().stream().map(MemberAge::member).toList();
  }

  long ownedKeys() throws IOException {
    long keys = 0;
    for (Group partition : liveGroups().of(Group.Kind.DIRECTORY)) {
      keys += calls.leader(partition, new CountKeys()).await(KeyCounts.class).keys();
    }
    return keys;
  }

  @Nullable Placement locate(Key key) throws IOException {
    return calls.keeper(Tier.PARTITIONS, key, new Locate(key)).await(Placed.class).placement();
  }

  /** Asks members all at once. {@code work} is how long each may need for its answer. */
  <T> Answers<T> ask(List<Member> members, Message question, Class<T> type, Duration work) {
    Duration patience = Calls.PATIENCE.plus(work).plus(PER_MEMBER.multipliedBy(members.size()));
    Map<Long, Calls.Pending> asked = new LinkedHashMap<>();
    for (Member member : members) {
      String who = "Member " + member.id() + " at " + member.address();
      asked.put(member.id(), calls.members(who, List.of(member.address()), question, patience));
    }
    Answers<T> answers = new Answers<>(new LinkedHashMap<>(), new ArrayList<>());
    asked.forEach(
        (member, pending) -> {
          try {
            answers.byMember.put(member, pending.await(type));
          } catch (IOException e) {
            answers.problems.add(String.valueOf(e.getMessage()));
          }
        });
    return answers;
  }

  /** Returns a key's row, once no owner can be showing an older one. */
  Row read(Key key) throws IOException {
    Store.Reading reading = storeOf(key).apply(new ReadKey(key)).await(KeyRead.class).reading();
    long untilNanos = Clock.SYSTEM.nanos() + Timing.surelyAfter(reading.waitNanos());
    while (Clock.SYSTEM.nanos() < untilNanos) {
      LockSupport.parkNanos(untilNanos - Clock.SYSTEM.nanos());
    }
    return reading.row();
  }

  /** Looks for the id's receipt in the archive, or else for one under its name. */
  Store.Lookup findReceipt(Key key, RequestId id) throws IOException {
    return storeOf(key).apply(new FindReceipt(key, id)).await(ReceiptFound.class).lookup();
  }

  private Function<Message, Calls.Pending> storeOf(Key key) throws IOException {
    if (!cluster.shards().isEmpty()) {
      return question -> calls.keeper(Tier.SHARDS, key, question);
    }
    List<Address> gateways = gateways();
    if (!gateways.isEmpty() || !cluster.gateways().isEmpty()) {
      List<Address> asked = gateways.isEmpty() ? cluster.gateways() : gateways;
      String who = "The store, read through the gateways at " + asked + ",";
      return question -> calls.members(who, asked, question, Calls.PATIENCE);
    }
    List<Address> relays =
        leases().members().stream()
            .sorted(Comparator.comparingLong(MemberAge::leaseAgeMillis))
            .limit(RELAYS)
            .map(age -> age.member().address())
            .toList();
    if (relays.isEmpty()) {
      throw new IOException(
          "This cluster has no bundled store, so its store is read through a member, and none is running");
    }
    String who = "The store, read through the members at " + relays + ",";
    return question -> calls.members(who, relays, question, Calls.PATIENCE);
  }

  private List<Group> groups(Group.Kind kind) {
    return cluster.groups().stream().filter(group -> group.kind() == kind).toList();
  }
}
