package dev.leasehold.lab.run;

import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.member.Watch;
import dev.leasehold.lab.peers.Peers;
import java.io.IOException;

/** Connects a member to one of the systems that Leasehold is compared with. */
record PeerConnector(String name, String servers) implements Connector {
  @Override
  public Backend connect(int member, World world, Watch watch)
      throws IOException, InterruptedException {
    return Peers.provider(name).connect(servers, member, world);
  }
}
