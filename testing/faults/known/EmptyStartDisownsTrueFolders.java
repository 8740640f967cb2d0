/**
 * The servers start once on empty folders, with no note beside the cluster file. Then the shard
 * returns to its true folder, and after it the coordinator, which refuses its own as rolled back.
 * The control keeps the note.
 */
public class EmptyStartDisownsTrueFolders {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.upSmall();
          Fleet.Member writer = f.member("writer");
          writer.must("put ada 1000");
          writer.close();
          f.stop(7400, 7500);
          for (int port : new int[] {7400, 7500}) Rig.sh("mv %s %<s.true".formatted(f.data(port)));
          if (!f.control) Rig.sh("rm " + f.config + ".started");
          f.start(7400, 7500);
          Fleet.say("ready on an empty folder: " + f.ready(15, 7400));
          for (int port : new int[] {7500, 7400}) {
            f.stop(port);
            Rig.sh("rm -r %s; mv %<s.true %<s".formatted(f.data(port)));
            f.start(port);
            f.ready(10, port);
            Rig.sleep(3000);
          }
          if (f.ready(0, 7400)) return !f.member("reader").must("get ada").equals("1000");
          Fleet.say(Rig.sh("grep -m 1 rebuild-coordinator " + f.dir + "/7400.log"));
          Fleet.need(f.log(7400).contains("rebuild-coordinator"), "a refusal");
          return true;
        });
  }
}
