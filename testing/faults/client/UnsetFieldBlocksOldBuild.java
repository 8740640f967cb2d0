// A new build adds a field and never sets it. The old build still cannot update a key that the
// new one has written, if the class is inside a @JsonValue wrapper, or if its constructor rejects
// the codec's sample. With "control", it is neither.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.util.*;

public class UnsetFieldBlocksOldBuild {
  public record OldItem(String name) {}

  public record NewItem(String name, long wear) {}

  public record OldBag(@JsonValue List<OldItem> items) {
    @JsonCreator
    public OldBag {}
  }

  public record NewBag(@JsonValue List<NewItem> items) {
    @JsonCreator
    public NewBag {}
  }

  public record CheckedItem(String name, List<String> tags) {
    public CheckedItem {
      if (name.length() < 3) throw new IllegalArgumentException("a name has three letters or more");
      tags = tags == null ? List.of() : tags;
    }
  }

  static <O, N> boolean blocks(String table, O value, Class<O> before, Class<N> after) {
    try (Leasehold old = Service.join();
        Service build = new Service(NewBuild.class)) {
      Table<O> values = old.table(table, Codecs.json(before));
      values.put("ada", value);
      System.out.println("the new build writes " + build.ask(table + " " + after.getName()));
      String outcome = Service.outcome(() -> values.update("ada", same -> same));
      System.out.println("the old build's update: " + outcome);
      return outcome.contains("Exception");
    } catch (java.io.IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static class NewBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Service.serve(
          member,
          line -> {
            String[] words = line.split(" ");
            Class<?> type = Class.forName(NewBuild.class.getModule(), words[1]);
            return member.table(words[0], Codecs.json(type)).update("ada", same -> same);
          });
    }
  }

  public static void main(String[] args) {
    OldItem sword = new OldItem("sword");
    Service.check(
        () ->
            args.length > 0
                ? blocks("item", sword, OldItem.class, NewItem.class)
                : blocks("item", sword, OldItem.class, CheckedItem.class)
                    | blocks("bag", new OldBag(List.of(sword)), OldBag.class, NewBag.class));
  }
}
