// Every server restarts with no volume mounted. The shard refuses, as it should, but the
// coordinator begins again. The servers are then
// restarted on their own folders, one at a time, as the manual and their logs say. The coordinator
// refuses its own folder from then on.
// In the control, all are stopped before any is started. It belongs in testing/faults/operator.
public class RightFoldersInTurnStopCoordinator {
  public static void main(String[] args) {
    Ops.main(
        args,
        control -> {
          String coordinator = Ops.at(0), shard = Ops.at(1), all = Ops.at(0, 1);
          Ops c = new Ops(coordinator, shard).up();
          c.member().close();
          c.stop(all);
          Rig.sh("cd " + c.dir + " && mkdir volumes && mv data-* volumes");
          c.start(all);
          Ops.need(c.servers.get(shard).says("does not serve", 60), "the shard did not refuse");
          Rig.sleep(3000);

          if (control) c.stop(all);
          for (String server : new String[] {shard, coordinator}) {
            if (!control) c.stop(server);
            c.wipe(server);
            Rig.sh("cd " + c.dir + " && mv volumes/" + c.data(server).getFileName() + " .");
            c.start(server);
            if (!control && server.equals(shard)) c.ready(shard);
          }
          if (c.servers.get(coordinator).says("ready " + coordinator, 20)) return false;
          Ops.say(
              c.servers
                  .get(coordinator)
                  .out()
                  .lines()
                  .filter(l -> l.contains("ERROR"))
                  .findFirst()
                  .orElseThrow());
          return true;
        });
  }
}
