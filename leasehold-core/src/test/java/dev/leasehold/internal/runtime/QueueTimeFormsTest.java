package dev.leasehold.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.peer.PeerMessage.Response;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The bytes of the answers that say how long they queued, which never change. */
class QueueTimeFormsTest {
  private static final Verdict LANDED = new Verdict(true);
  private static final LogMark MARK = new LogMark(1, 2, 3);

  @Test
  void aServersReply() {
    check(
        new Reply(7, LANDED, MARK, 300),
        "e000000000000000075301010000000000000001000000000000000203ac020000");
  }

  @Test
  void aGatewaysReply() {
    check(new Reply(7, LANDED, null, 300), "e00000000000000007530100ac020000");
  }

  @Test
  void aShardsReplyAfterAMillisecond() {
    Spent spent = Spent.of(Phase.SHARD_QUEUE, 5_000, Phase.REPLICATION, 1_000_000);
    check(new Reply(7, LANDED, null, 0, spent), "e000000000000000075301000080800305e80700");
  }

  @Test
  void anOwnersResponse() {
    check(
        new Response(7, Result.Plain.OK, 5, 300, 9, Spent.NONE),
        "2f00000000000000070005ac02090000");
  }

  private static void check(Message message, String hex) {
    byte[] bytes = Wire.toBytes(out -> Messages.put(out, message));
    assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(hex);
    assertThat(Messages.get(new Buffer(bytes), Engine.READER)).isEqualTo(message);
  }
}
