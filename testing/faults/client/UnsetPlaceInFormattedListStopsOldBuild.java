// A list's own @JsonFormat stores its items as arrays, and a new build adds a last field to them.
// The old build cannot read what that one writes, though the field is unset. With "control", the
// items' class has the format.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.io.*;
import java.util.*;

public class UnsetPlaceInFormattedListStopsOldBuild {
  record Item(String name) {}

  record Bag(@JsonFormat(shape = JsonFormat.Shape.ARRAY) List<Item> items) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Row(String name) {}

  record Rows(List<Row> items) {}

  public static class Newer {
    record Item(String name, int wear) {}

    record Bag(@JsonFormat(shape = JsonFormat.Shape.ARRAY) List<Item> items) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Row(String name, int wear) {}

    record Rows(List<Row> items) {}

    public static void main(String[] args) throws IOException {
      Leasehold member = Service.join();
      Service.serve(
          member,
          key -> {
            member
                .table("bag", Codecs.json(Bag.class))
                .put(key, new Bag(List.of(new Item("axe", 0))));
            member
                .table("rows", Codecs.json(Rows.class))
                .put(key, new Rows(List.of(new Row("axe", 0))));
            return "written";
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service newer = new Service(Newer.class)) {
            Table<?> table =
                args.length > 0
                    ? member.table("rows", Codecs.json(Rows.class))
                    : member.table("bag", Codecs.json(Bag.class));
            System.out.println(newer.ask("ada"));
            String read = Service.outcome(() -> table.get("ada"));
            System.out.println("the old build reads " + read);
            return read.contains("cannot be read");
          }
        });
  }
}
