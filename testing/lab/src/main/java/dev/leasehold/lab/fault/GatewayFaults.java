package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.Server;
import dev.leasehold.lab.process.Cut;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Harms each gateway in turn, so that the one which the members use is among them. */
final class GatewayFaults {
  private static final long DOWN_MILLIS = 3000;

  private GatewayFaults() {}

  static void inflict(Fault fault, Cluster cluster, Consumer<String> say)
      throws IOException, InterruptedException {
    if (cluster.gateways().isEmpty()) {
      throw new IllegalArgumentException(fault + " needs gateways; add --store postgres");
    }
    for (Server gateway : cluster.gateways()) {
      say.accept(fault + ": " + gateway);
      switch (fault) {
        case KILL_GATEWAY -> {
          Server.kill(List.of(gateway));
          Thread.sleep(DOWN_MILLIS);
          gateway.start();
        }
        case PAUSE_GATEWAY -> {
          Server.signal("STOP", List.of(gateway));
          Thread.sleep(DOWN_MILLIS);
          Server.signal("CONT", List.of(gateway));
        }
        default -> {
          gateway.cut(Cut.ALL);
          Thread.sleep(DOWN_MILLIS);
          gateway.cut(Cut.NONE);
        }
      }
      cluster.awaitHealth();
    }
  }
}
