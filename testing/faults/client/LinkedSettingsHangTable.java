// A serializer reads a list of 14 regions that are each other's neighbours. The field's form
// follows
// every path through them, so table(...) does not return. With "control", there are 4.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.module.*;
import dev.leasehold.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;

public class LinkedSettingsHangTable {
  record Camp(Long region) {}

  static class Region {
    final List<Region> near = new ArrayList<>();
  }

  static class Out extends JsonSerializer<Long> {
    final List<Region> regions;

    Out(List<Region> regions) {
      this.regions = regions;
    }

    @Override
    public void serialize(Long id, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeNumber(regions.get(id.intValue()).near.isEmpty() ? 0 : id);
    }
  }

  public static void main(String[] args) {
    List<Region> regions = new ArrayList<>();
    for (int i = 0; i < (args.length > 0 ? 4 : 14); i++) regions.add(new Region());
    regions.forEach(each -> each.near.addAll(regions));
    ObjectMapper mapper =
        new ObjectMapper()
            .registerModule(new SimpleModule().addSerializer(Long.class, new Out(regions)));
    Service.check(
        () -> {
          Leasehold member = Service.join();
          Future<?> opening =
              CompletableFuture.supplyAsync(
                  () -> member.table("camp", Codecs.json(mapper, Camp.class)));
          String outcome = Service.outcome(() -> opening.get(20, TimeUnit.SECONDS));
          System.out.println("table(...) gave " + outcome);
          return outcome.matches("(TimeoutException|OutOfMemoryError).*");
        });
  }
}
