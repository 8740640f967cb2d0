import dev.leasehold.*;
import java.time.*;
import java.util.concurrent.*;

/**
 * A command's results have been small, and become 500 kB while the member's callbacks are stuck.
 * All the calls that have started deliver theirs, far past a maxMemoryBytes of 32 MiB. With
 * "control" the results have been large from the start.
 */
public class GrownResultsPassTheCap {
  static final Command<Long, Long, byte[]> REPORT =
      new Command<>(
          "report", 1, Codecs.int64(), Codecs.bytes(), (cell, n) -> Rig.noise(n.intValue()));

  public static void main(String[] args) {
    Scene.run(
        args,
        control -> {
          Rig rig = new Rig(1, 1, 200).up();
          ExecutorService callbacks = Executors.newSingleThreadExecutor();
          AsyncTable<Long> table =
              Leasehold.builder()
                  .coordinators(rig.coords)
                  .register(REPORT)
                  .maxMemoryBytes(32 << 20)
                  .callbackExecutor(callbacks)
                  .start()
                  .table("t", Codecs.int64())
                  .async();
          Rig.pump(300, 8, 30, i -> table.apply("k" + i % 50, REPORT, control ? 500_000L : 10L));
          long before = Rig.heapMb();
          callbacks.execute(() -> Rig.sleep(60_000));
          // All the calls start before the first large result is seen.
          Rig.sh("kill -STOP " + rig.p[1].pid());
          for (int i = 0; i < 1000; i++) table.apply("k" + i % 50, REPORT, 500_000L);
          Rig.sh("kill -CONT " + rig.p[1].pid());
          Rig.sleep(5000);
          long held = Rig.heapMb() - before;
          Rig.say("the heap has grown by " + held + " MiB");
          return held > 96;
        });
  }
}
