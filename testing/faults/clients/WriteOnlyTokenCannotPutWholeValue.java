import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.util.*;

/**
 * A token that may only write sends every field of a value, to a key that does not exist. It gets
 * 409 would-drop-fields whenever the class has a part that no layout describes, such as a list in a
 * Map of Objects. 0.12.0 took it. It tests "A token without read must send every field" (http.md),
 * and the changelog's "A client that sends every field of its JSON, nulls too, needs nothing". In
 * the control the token may read too.
 */
public class WriteOnlyTokenCannotPutWholeValue {
  record Report(String match, Map<String, Object> stats) {}

  static class Open {
    public String name;
    @JsonAnySetter @JsonAnyGetter public Map<String, String> more = new TreeMap<>();
  }

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("report", Codecs.json(Report.class));
      member.table("open", Codecs.json(Open.class));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String reads = args.length == 1 ? " read:report read:open" : "";
    String token = Served.token(rig, "upload write:report write:open" + reads);
    Served http = new Served(rig, WriteOnlyTokenCannotPutWholeValue.class, 7480, "-Xmx512m");
    boolean isRefused = false;
    for (var each :
        Map.of("report", "{'match':'m1','stats':{'kills':[3,1]}}", "open", "{'name':'Ada'}")
            .entrySet()) {
      String path = "tables/" + each.getKey() + "/keys/new";
      Served.Reply put = http.call(token, "PUT", path, Served.json(each.getValue()));
      Rig.say(each + ": " + put);
      Served.need(put.status() == 204 || put.status() == 409, "the value fits its class");
      isRefused |= put.status() == 409;
    }
    Served.verdict(isRefused, "a body with every field was refused");
  }
}
