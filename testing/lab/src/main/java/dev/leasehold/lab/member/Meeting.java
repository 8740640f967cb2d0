package dev.leasehold.lab.member;

import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Value;
import java.time.Duration;

/** Hosts wait for each other through the cluster: each writes its time of arrival to one key. */
record Meeting(Backend backend, int firstKey, int hosts) {
  private static final int POLL_MILLIS = 100;

  /** Waits until every host has come, and returns the wall time at which the last did. */
  long attend(int host, Duration patience) throws InterruptedException {
    long now = System.currentTimeMillis();
    Value arrived = new Value(new State(now, 0, 0), "");
    // A large fleet's first calls can time out, while its new JVMs shake hands.
    while (backend.load(firstKey + host, arrived).handle((done, e) -> e != null).join()) {
      pause(host, now, patience);
    }
    long latest = now;
    for (int other = 0; other < hosts; ) {
      Value arrival = backend.read(firstKey + other).exceptionally(failure -> null).join();
      if (arrival != null) {
        latest = Math.max(latest, arrival.state().balance());
        other++;
      } else {
        pause(other, now, patience);
      }
    }
    return latest;
  }

  private static void pause(int awaitedHost, long sinceMillis, Duration patience)
      throws InterruptedException {
    if (System.currentTimeMillis() - sinceMillis > patience.toMillis()) {
      throw new IllegalStateException("Host " + awaitedHost + " did not catch up in " + patience);
    }
    Thread.sleep(POLL_MILLIS);
  }
}
