package dev.leasehold.lab.member;

import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import java.io.IOException;
import java.io.Serializable;

/** How a member reaches the system under test. */
public interface Connector extends Serializable {
  /**
   * Connects, in the member's process.
   *
   * @param watch is told which keys this member owns, if the backend is Leasehold
   */
  Backend connect(int member, World world, Watch watch) throws IOException, InterruptedException;

  /** Returns how a process connects that only loads keys or reads them back. */
  default Connector forHelpers() {
    return this;
  }
}
