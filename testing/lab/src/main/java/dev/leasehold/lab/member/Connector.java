package dev.leasehold.lab.member;

import dev.leasehold.internal.member.Observer;
import dev.leasehold.lab.load.Backend;
import java.io.IOException;
import java.io.Serializable;

/** How a member reaches the system under test. */
public interface Connector extends Serializable {
  /**
   * Connects, in the member's process.
   *
   * @param observer is told which keys this member owns, if the backend is Leasehold
   */
  Backend connect(int member, int members, Observer observer)
      throws IOException, InterruptedException;
}
