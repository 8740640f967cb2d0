// An old build moves a purse in two calls. It rebuilds the purse with a new owner and key, and
// then has a command remove the original. The gems that a new build added are gone. With "control",
// it puts the object that it has read, which is refused.

import dev.leasehold.*;
import java.util.*;

public class RebuiltCopyLosesNewField {
  record OldPurse(String owner, long gold) {}

  record NewPurse(String owner, long gold, long gems) {}

  static <P> Command<P, Void, Boolean> remove() {
    return new Command<>(
        "remove",
        1,
        Codecs.none(),
        Codecs.bool(),
        (purse, none) -> {
          boolean existed = purse.get() != null;
          purse.set(null);
          return existed;
        });
  }

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      Command<OldPurse, Void, Boolean> remove = remove();
      Leasehold member = Service.join(remove);
      Table<OldPurse> purses = member.table("purse", Codecs.json(OldPurse.class));
      Service.serve(
          member,
          key -> {
            OldPurse read = purses.get(key);
            purses.put("countess", args.length > 0 ? read : new OldPurse("countess", read.gold()));
            return purses.apply(key, remove, null);
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join(remove());
              Service old = new Service(OldBuild.class, args)) {
            Table<NewPurse> purses = member.table("purse", Codecs.json(NewPurse.class));
            purses.put("ada", new NewPurse("ada", 70, 500));
            System.out.println("the old build's move: " + old.ask("ada"));
            Map<String, NewPurse> left = purses.getAll(List.of("ada", "countess"));
            System.out.println("left: " + left);
            return left.values().stream().mapToLong(NewPurse::gems).sum() != 500;
          }
        });
  }
}
