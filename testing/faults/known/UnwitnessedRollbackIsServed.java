/**
 * Every server's folder is put back to an earlier copy, as after a restore of volume snapshots,
 * while no process that saw more still runs. An acknowledged write is gone, and the old value is
 * served. The control keeps the folders.
 */
public class UnwitnessedRollbackIsServed {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.upSmall();
          write(f, "first", "1000");
          f.stop(7400, 7500);
          for (int port : new int[] {7400, 7500})
            Rig.sh("cp -a %s %<s.old".formatted(f.data(port)));
          f.start(7400, 7500);
          write(f, "second", "900");
          f.stop(7400, 7500);
          for (int port : f.control ? new int[0] : new int[] {7400, 7500})
            Rig.sh("rm -rf %s && mv %<s.old %<s".formatted(f.data(port)));
          f.start(7400, 7500);
          Fleet.Member reader = f.launch("reader", f.agent(null));
          String read = reader.admitted() ? reader.retry(30, "get ada") : "!refused";
          Fleet.say("ada reads as " + read);
          return read.equals("1000");
        });
  }

  private static void write(Fleet f, String name, String gold) throws Exception {
    Fleet.Member writer = f.member(name);
    writer.must("put ada " + gold);
    writer.close();
  }
}
