// A table has once gained a field. A later build keeps its default, and only adds a check of
// another field, or a holder that both checks and makes such objects. The codec can then no
// longer find the default, and the entry refuses the build. With "control", the check accepts
// the codec's sample.
import dev.leasehold.*;
import java.util.*;

public class NewCheckLooksLikeChangedDefault {
  record First(String name) {}

  record Grown(String name, List<String> tags) {
    Grown {
      tags = tags == null ? List.of() : tags;
    }
  }

  record Checked(String name, List<String> tags) {
    Checked {
      if (name.length() < 3) throw new IllegalArgumentException("a name has three letters or more");
      tags = tags == null ? List.of() : tags;
    }
  }

  record MildlyChecked(String name, List<String> tags) {
    MildlyChecked {
      if (name.length() > 30) throw new IllegalArgumentException("that name is too long");
      tags = tags == null ? List.of() : tags;
    }
  }

  record FirstBag(List<First> items) {}

  record GrownBag(List<Grown> items) {}

  record CheckedBag(List<Grown> items) {
    CheckedBag {
      items = items == null ? List.of(new Grown("sword", null)) : items;
      for (Grown item : items) Objects.requireNonNull(item.name());
    }
  }

  static boolean refuses(String table, Class<?>... builds) {
    for (Class<?> build : builds) {
      try (Leasehold member = Service.join()) {
        member.table(table, Codecs.json(build));
      } catch (CodecException e) {
        System.out.println(build.getSimpleName() + ": " + e.getMessage());
        return true;
      }
    }
    return false;
  }

  public static void main(String[] args) {
    Service.check(
        () ->
            args.length > 0
                ? refuses("item", First.class, Grown.class, MildlyChecked.class)
                : refuses("item", First.class, Grown.class, Checked.class)
                    | refuses("bag", FirstBag.class, GrownBag.class, CheckedBag.class));
  }
}
