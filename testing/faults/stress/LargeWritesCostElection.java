import dev.leasehold.*;
import java.util.*;

/**
 * The servers of a shard share a link of 300 Mbit/s, and a member commits transactions of 15 MiB,
 * one at a time. Heartbeats wait behind them, and the shard holds an election with no fault. With
 * "control" the same bytes are written in transactions of 240 KiB.
 */
public class LargeWritesCostElection {
  static final Transaction<Long, Void> FILL =
      new Transaction<>(
          "fill",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cells, bytes) -> {
            for (int i = 0; i < 4; i++) cells.<byte[]>at(i).set(Rig.noise(bytes.intValue()));
            return null;
          });

  public static void main(String[] args) {
    Scene.run(
        args,
        control -> {
          Rig rig = new Rig(1, 3, 200).up();
          Leasehold member = rig.member(FILL);
          Table<byte[]> maps = member.table("maps", Codecs.bytes());
          List<TableKey<byte[]>> keys =
              List.of(maps.key("a"), maps.key("b"), maps.key("c"), maps.key("d"));
          // By now the preferred replica leads, so no hand-over begins a term.
          Rig.sleep(13_000);
          long term = Rig.metric(Scene.leader(rig), "leasehold_replica_term");
          Rig.limitLink(
              "300mbit",
              "dport 7415",
              "dport 7425",
              "dport 7435",
              "sport 7415",
              "sport 7425",
              "sport 7435");
          long bytes = control ? 60 << 10 : 3840 << 10;
          Rig.say(
              "transactions: "
                  + Rig.pump(10_000, 1, 10, i -> member.transactAsync(FILL, keys, bytes)));
          long elections = Rig.metric(Scene.leader(rig), "leasehold_replica_term") - term;
          Rig.say(elections + " elections");
          return elections > 0;
        });
  }
}
