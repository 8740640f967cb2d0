import dev.leasehold.*;
import dev.leasehold.store.Key;
import java.util.stream.*;

/**
 * One of two shards is down. It holds the key of the HTTP tokens, which no member owns. A Java
 * caller still writes a key of the other shard, and an HTTP client gets 503 for that same key. In
 * the control the tokens are on the shard that runs.
 */
public class TokensShardStopsAllHttp {
  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(2);
          String token = Web.addToken(site, "shop read:gold");
          site.service(RestoreRevivesWithdrawnToken.Service.class, Web.classPath());
          Table<Long> gold = site.member().table("gold", Codecs.int64());
          int ofTokens = new Key("leasehold.tokens", "all").slot(2);
          int down = control ? 1 - ofTokens : ofTokens;
          String key =
              IntStream.range(0, 100)
                  .mapToObj(i -> "p" + i)
                  .filter(name -> new Key("gold", name).slot(2) != down)
                  .findFirst()
                  .orElseThrow();
          site.kill(1 + down);
          gold.put(key, 5L);
          int status = Web.call(token, "GET", "tables/gold/keys/" + key, "").status();
          Rig.say("Java writes a key of the healthy shard, and a GET of it gets " + status);
          return status != 200;
        });
  }
}
