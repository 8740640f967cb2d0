package dev.leasehold.internal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.MapMessages.AskMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupIdTest {
  private static final Message BODY = new AskMap(Tier.SHARDS);
  private static final Request REQUEST = new Request(9, GroupId.shard(3), BODY);
  private static final Probe PROBE = new Probe(9, GroupId.partition(3));

  @Test
  void aCallNamesItsGroupInOneByte() {
    assertWrittenAs(REQUEST, "0700000000000000090ab000");
    assertWrittenAs(PROBE, "0800000000000000090b");
  }

  @Test
  void aCallForWhoeverHasTheAddressNamesNone() {
    assertWrittenAs(new Request(9, BODY), "010000000000000009b000");
    assertWrittenAs(new Probe(9), "050000000000000009");
  }

  @Test
  void eachGroupHasTheNameOfItsFolder() {
    List<GroupId> groups = List.of(GroupId.LEASES, GroupId.shard(12), GroupId.partition(12));
    assertThat(groups).map(GroupId::toString).containsExactly("leases", "shard-12", "directory-12");
    assertThat(groups).map(group -> GroupId.named(group.toString())).isEqualTo(groups);
  }

  private static void assertWrittenAs(Message message, String hex) {
    byte[] bytes = Wire.toBytes(out -> Messages.put(out, message));
    assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(hex);
    assertThat(Messages.get(new Buffer(bytes), Envelopes.reader((tag, in) -> null)))
        .isEqualTo(message);
  }
}
