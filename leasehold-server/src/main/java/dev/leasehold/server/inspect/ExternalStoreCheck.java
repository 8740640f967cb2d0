package dev.leasehold.server.inspect;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.shard.RemoteStore;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.inspect.StatusCommand.ReplicaLine;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether a store other than the bundled one answers a look-up, which waits for its standby too:
 * through each gateway, or else through a member.
 *
 * @param answers also true if nothing runs that could ask it
 */
record ExternalStoreCheck(List<ReplicaLine> gateways, List<String> problems, boolean answers) {
  private static final RequestId PROBE_ID = RequestId.of("probe", Instant.ofEpochSecond(1));
  private static final String SERVING = "serving";

  static ExternalStoreCheck of(Inquiry inquiry, boolean hasMembers) throws IOException {
    List<Address> gateways =
        Stream.concat(inquiry.cluster.gateways().stream(), inquiry.gateways().stream())
            .distinct()
            .toList();
    List<Calls.Pending> reads =
        gateways.stream()
            .map(gateway -> ask(inquiry, gateway, new FindReceipt(RemoteStore.PROBE_KEY, PROBE_ID)))
            .toList();
    List<Calls.Pending> greetings =
        gateways.stream().map(gateway -> ask(inquiry, gateway, new ListGateways())).toList();
    List<ReplicaLine> lines = new ArrayList<>();
    for (int i = 0; i < gateways.size(); i++) {
      String state =
          reads.get(i).isAnswered()
              ? SERVING
              : greetings.get(i).isAnswered() ? "no-database" : StatusCommand.SILENT;
      String version = inquiry.calls.releaseOf(gateways.get(i)).orElse(null);
      lines.add(
          new ReplicaLine("gateways", gateways.get(i).toString(), state, null, null, version));
    }
    if (lines.stream().anyMatch(line -> line.state().equals(SERVING))) {
      return new ExternalStoreCheck(lines, List.of(), true);
    }
    if (!gateways.isEmpty()) {
      return new ExternalStoreCheck(
          lines,
          List.of("No gateway gets an answer from the database. Their logs say why."),
          false);
    }
    try {
      if (hasMembers) {
        inquiry.findReceipt(RemoteStore.PROBE_KEY, PROBE_ID);
      }
      return new ExternalStoreCheck(lines, List.of(), true);
    } catch (IOException e) {
      return new ExternalStoreCheck(
          lines, List.of(e.getMessage() + ". The members' logs say why."), false);
    }
  }

  boolean everyGatewayServes() {
    return gateways.stream().allMatch(line -> line.state().equals(SERVING));
  }

  private static Calls.Pending ask(Inquiry inquiry, Address gateway, Message question) {
    return inquiry.calls.members(
        "The gateway " + gateway, List.of(gateway), question, Calls.PATIENCE);
  }
}
