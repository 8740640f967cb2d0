/**
 * With no member running, every server is restarted on an empty folder, and without the note beside
 * the cluster file. They start as a new cluster, and an acknowledged key reads as absent. The
 * control keeps the folders.
 */
public class NewMachinesStartNewCluster {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.upSmall();
          Fleet.Member writer = f.member("writer");
          writer.must("put ada 1000");
          writer.close();
          f.stop(7400, 7500);
          if (!f.control)
            Rig.sh("rm -rf " + f.data(7400) + " " + f.data(7500) + " " + f.config + ".started");
          f.start(7400, 7500);
          Fleet.Member reader = f.launch("reader", f.agent(null));
          String read = reader.admitted() ? reader.retry(30, "get ada") : "!refused";
          Fleet.say("ada reads as " + read);
          return read.equals("null");
        });
  }
}
