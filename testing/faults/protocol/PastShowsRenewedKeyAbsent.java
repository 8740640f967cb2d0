import dev.leasehold.*;
import java.time.*;

/**
 * A session is renewed by an {@code update} in its last moment, from a member that does not own it.
 * The lambda sees the value, and the renewal returns, so the key never expired. But its record is
 * dated when the result reaches the owner, which is after the old time. {@code History.at} then
 * says that the key was absent in between, and a restore to that moment deletes it. There is no
 * fault, and the lambda is quick. The control renews each session half a second earlier. With
 * {@code postgres} the store is PostgreSQL behind a gateway.
 */
public class PastShowsRenewedKeyAbsent {
  public static void main(String[] args) {
    Ground.run(
        args,
        ground -> {
          Duration patient = Duration.ofSeconds(20);
          Table<Long> owner = Ground.member().timeout(patient).start().table("s", Codecs.int64());
          Table<Long> other = Ground.member().timeout(patient).start().table("s", Codecs.int64());
          History<Long> history = other.history();
          history.keepFor(Duration.ofDays(1));
          Table<Long> renewing = other.expiringAfter(Duration.ofHours(1));
          int renewed = 0;
          int wrong = 0;
          for (int i = 0; i < 40 && wrong < 3; i++) {
            String key = "ada" + i;
            owner.prefer(key);
            owner.expiringAfter(Duration.ofMillis(800)).put(key, 100L);
            Instant ends = history.list(key, null, 1).entries().get(0).after().expiresAt().get();
            Instant from = ends.minusMillis(ground.control ? 500 : 10);
            Rig.sleep(Math.max(0, Duration.between(Instant.now(), from).toMillis() - 30));
            while (Instant.now().isBefore(from)) Thread.onSpinWait();
            // It takes 15 ms, so that it spans the end on a busy machine too.
            Long result = renewing.update(key, old -> spin(old == null ? -1 : old + 1));
            if (result != 101) continue; // It came too late, and found the key expired.
            renewed++;
            while (Instant.now().isBefore(ends.plusMillis(5))) Rig.sleep(5);
            History.State<Long> then = history.at(key, ends);
            if (then.value() != null) continue;
            wrong++;
            History.Listing<Long> listing = history.list(key, null, 10);
            Rig.say(
                "%s was to end at %s. The renewal saw 100, and is dated %s. at() says %s, get() %s"
                    .formatted(
                        key, ends, listing.entries().get(0).time(), then.value(), other.get(key)));
            boolean restored = history.restore(key, then, listing.version(), null);
            Rig.say(
                "a restore to that moment returns " + restored + ", and leaves " + other.get(key));
          }
          Rig.say(
              wrong + " of " + renewed + " keys that were renewed in time are shown as expired");
          Ground.need(renewed >= 3, "renewals in time");
          return wrong > 0;
        });
  }

  static long spin(long result) {
    for (long end = System.nanoTime() + 15_000_000; System.nanoTime() < end; ) Thread.onSpinWait();
    return result;
  }
}
