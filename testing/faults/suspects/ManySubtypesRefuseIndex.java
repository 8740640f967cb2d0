import dev.leasehold.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import javax.tools.ToolProvider;

/**
 * A game has 50 kinds of item, each a record with a tier, a level and a price, and an index on
 * those three. That works on 0.12.0 (RELEASE=0.12.0). This build throws from index(...), so the
 * service can neither query nor drop its index, and Table.indexes() throws too. It tests
 * upgrading.md, and indexes.md: "8 indexes, of up to 4 fields each". The control has 10 kinds.
 */
public class ManySubtypesRefuseIndex {
  @SuppressWarnings("unchecked")
  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          String listed = "", records = "";
          for (int i = 10; i < (control ? 20 : 60); i++) {
            listed +=
                "@JsonSubTypes.Type(value = Item.K%d.class, name = \"battle_axe_%<d\"),"
                    .formatted(i);
            records +=
                "record K%d(int tier, int level, long price) implements Item {}".formatted(i);
          }
          Path source = site.dir.resolve("Item.java");
          Files.writeString(
              source,
              """
              import com.fasterxml.jackson.annotation.*;
              @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind") @JsonSubTypes({%s})
              public interface Item { %s }
              """
                  .formatted(listed, records));
          Site.expect(
              ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", "" + source)
                  == 0,
              "the classes compile");
          ClassLoader game = new URLClassLoader(new URL[] {site.dir.toUri().toURL()});
          Table<Object> items =
              site.member().table("item", Codecs.json((Class<Object>) game.loadClass("Item")));
          items.put("axe", game.loadClass("Item$K10").getConstructors()[0].newInstance(1, 2, 3L));
          site.must("index", "item", "--create", "tier,level,price");

          RuntimeException query =
              Site.failureOf(
                  () -> {
                    var found =
                        items.index("tier", "level", "price").create().where(1, 2).keys(null, 9);
                    Site.expect(found.items().equals(List.of("axe")), "the axe is found");
                  });
          RuntimeException list = Site.failureOf(items::indexes);
          Rig.say("the query throws " + query + ", and indexes() throws " + list);
          return query != null || list != null;
        });
  }
}
