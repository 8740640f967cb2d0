import java.util.*;

/**
 * The only member is cut off from the coordinator, and the database is copied at once, before the
 * member has noticed. Another member is admitted to the copy, and the two read different values.
 * With "control" the copy is made 8 s later, and is refused.
 */
public class CopyAtCutOffIsServed {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          f.new Postgres(f.dir.resolve("original"), 0).start(5432);
          f.upOnPostgres(null);
          ProcessBuilder nobody = Fleet.as(65534, f.agent(null, Fleet.jdbc(5432)));
          Fleet.Member first = f.launch("first", nobody).joined();
          first.must("put ada 100");
          Rig.sleep(2000);
          Fleet.cutOff(65534, "7400");
          if (f.control) Rig.sleep(8000);
          first.signal("STOP");
          f.new Postgres(f.dir.resolve("copy"), 5432).start(5433);
          first.signal("CONT");
          Fleet.Member m = f.launch("member", f.agent(null, Fleet.jdbc(5433)));
          if (!m.admitted()) {
            Fleet.say("refused: " + m.greeting);
            return false;
          }
          m.must("put ada 1000");
          String ada = first.retry(10, "get ada");
          Fleet.say("after put(ada, 1000) on the copy, the first member reads " + ada);
          return ada.equals("100");
        });
  }
}
