/**
 * With no member running, the coordinator is rebuilt. The first member's URL leads to an old copy,
 * which is served. With "control" the coordinator is only restarted, and the copy is refused.
 */
public class RebuiltCoordinatorTakesOldCopy {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("original"), 0).start(5432);
          f.upOnPostgres(null);
          Fleet.Member first = f.member("first", Fleet.jdbc(5432));
          first.must("put ada 100");
          f.new Postgres(f.dir.resolve("copy"), 5432).start(5433);
          first.must("put ada 1000");
          Rig.sleep(3000);
          first.close();
          f.stop(7400);
          if (!f.control) {
            Fleet.need(f.cli("rebuild-coordinator").exit() == 0, "the rebuild");
            Rig.sh("rm -r " + f.data(7400));
          }
          f.start(7400);
          Fleet.need(f.ready(120, 7400), "coordinator ready");
          Fleet.Member m = f.launch("member", f.agent(null, Fleet.jdbc(5433)));
          String ada = m.admitted() ? m.must("get ada") : m.greeting;
          Fleet.say("after put(ada, 1000), on the copy: " + ada);
          return ada.equals("100");
        });
  }
}
