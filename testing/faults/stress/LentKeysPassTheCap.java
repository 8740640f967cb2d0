import dev.leasehold.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A member with a maxMemoryBytes of 8 MiB lends values of 2 MiB to twelve others, whose
 * transactions take half a second. It holds over twice its cap. With "control" there is one
 * borrower.
 */
public class LentKeysPassTheCap {
  static final Transfer<byte[], byte[], Long, Void> SURVEY =
      new Transfer<>(
          "survey",
          1,
          Codecs.int64(),
          Codecs.none(),
          (map, notes, millis) -> {
            Rig.sleep(millis);
            notes.set(Arrays.copyOf(map.get(), 10));
            return null;
          });

  public static void main(String[] args) {
    Scene.run(
        args,
        control -> {
          Rig rig = new Rig(1, 1, 200).up();
          Leasehold lender = member(rig), caller = member(rig);
          Table<byte[]> lent = lender.table("t", Codecs.bytes()),
              t = caller.table("t", Codecs.bytes());
          int borrowers = control ? 1 : 12;
          for (int i = 0; i < borrowers; i++) {
            member(rig).table("t", Codecs.bytes()).prefer("notes" + i);
            lent.put("map" + i, Rig.noise(2 << 20));
          }
          long peak = 0;
          for (int call = 0; call < 60; call++) {
            int i = call % borrowers;
            lent.prefer("map" + i);
            // Its last key's owner runs a transaction, if the caller knows nothing of either.
            caller.transactAsync(SURVEY, t.key("map" + i), t.key("notes" + i), 500L);
            Rig.sleep(20);
            peak = Math.max(peak, lender.stats().ownedBytes() >> 20);
          }
          Rig.say(
              "the lender held " + peak + " MiB, and made " + lender.stats().loans() + " loans");
          return peak > 16;
        });
  }

  static Leasehold member(Rig rig) {
    return Leasehold.builder()
        .coordinators(rig.coords)
        .register(SURVEY)
        .maxMemoryBytes(8 << 20)
        .movePolicy(MovePolicy.NEVER_MOVE)
        .start();
  }
}
