// ZigzagChangesMeaning for a timer's argument, which pays -251 gold for 501. With "control", the
// field becomes a uint64.
//
// Promise: P8 and P13.
// Cause: a message that is a payload has neither an entry nor a legend.
import com.google.protobuf.*;
import dev.leasehold.*;

public class ZigzagTimerChangesMeaning {
  static Command<Long, DynamicMessage, Void> pay(DynamicMessage prototype) throws Exception {
    return new Command<>(
        "pay",
        1,
        Proto.codec(prototype),
        Codecs.none(),
        (purse, prize) -> {
          purse.set((Long) prize.getField(prize.getDescriptorForType().findFieldByNumber(1)));
          return null;
        });
  }

  public static void main(String[] args) {
    Site.run(
        () -> {
          Rig rig = new Rig(1, 1, 120).up();
          DynamicMessage prize = ZigzagChangesMeaning.player("INT64");
          var pay = pay(prize);
          Command<Long, Void, Void> win =
              new Command<>(
                  "win",
                  1,
                  Codecs.none(),
                  Codecs.none(),
                  (purse, none) -> {
                    purse.set(0L);
                    purse.schedule("payout", purse.now().plusSeconds(4), pay, prize);
                    return null;
                  });
          try (Leasehold old = rig.member(pay, win)) {
            old.table("purse", Codecs.int64()).apply("ada", win, null);
          }
          var next = pay(ZigzagChangesMeaning.player(args.length > 0 ? "UINT64" : "SINT64"));
          Table<Long> purses = rig.member(next).table("purse", Codecs.int64());
          for (long end = Rig.now() + 15_000; purses.get("ada") == 0 && Rig.now() < end; )
            Rig.sleep(100);
          long gold = purses.get("ada");
          System.out.println("expected 501 gold or a timer that waits, got " + gold);
          return gold != 501 && gold != 0;
        });
  }
}
