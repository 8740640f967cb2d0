// A value keeps enum constants in a HashSet, and its getter shows them as a list. Their order
// differs between JVMs, so a true retry through another process of the same build is told that
// its id was reused. With "control", the set has one constant.
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class RetryOfSetShownAsListSaysReused {
  public static class Pass {
    private Set<Month> months = new HashSet<>();

    public List<Month> getMonths() {
      return new ArrayList<>(months);
    }

    public void setMonths(List<Month> given) {
      months = new HashSet<>(given);
    }
  }

  static String put(Leasehold member, String id, boolean control) {
    Pass pass = new Pass();
    pass.setMonths(control ? List.of(Month.MAY) : List.of(Month.values()));
    member.table("pass", Codecs.json(Pass.class)).put("ada", pass, RequestId.parse(id));
    return "applied";
  }

  public static class Other {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(member, id -> put(member, id, args.length > 0));
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service other = new Service(Other.class, args);
              Leasehold member = Service.join()) {
            String id = RequestId.of("buy", Instant.now()).toString();
            put(member, id, args.length > 0);
            String retry = other.ask(id);
            System.out.println("retry: " + retry);
            return !retry.equals("applied");
          }
        });
  }
}
