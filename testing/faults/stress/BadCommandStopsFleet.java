// A command never returns for one key. Three new requests for that key, one after the other, stop
// all three members,
// so that none of them can write any key.
// With "control" the command throws instead.
import dev.leasehold.*;
import java.util.*;

public class BadCommandStopsFleet {
  public static void main(String[] a) {
    try {
      boolean control = List.of(a).contains("control");
      Command<String, Long, Long> bad =
          new Command<>(
              "bad",
              1,
              Codecs.int64(),
              Codecs.int64(),
              (cell, n) -> {
                while (!control) Rig.sleep(1000);
                throw new IllegalStateException("a bug");
              });
      Rig rig = new Rig(1, 1, 200).up();
      List<Leasehold> fleet = List.of(rig.member(bad), rig.member(bad), rig.member(bad));
      for (Leasehold m : fleet) {
        Rig.say(
            "the command: "
                + m.table("t", Codecs.string())
                    .async()
                    .apply("k", bad, 1L)
                    .handle((r, e) -> Rig.why(e))
                    .join());
        Rig.sleep(control ? 0 : 9000);
      }
      int working = 0;
      for (Leasehold m : fleet)
        try {
          m.table("t", Codecs.string()).put("other", "v");
          working++;
        } catch (LeaseholdException e) {
        }
      Rig.say(working + " of 3 members can write another key");
      System.exit(working == 0 ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }
}
