package dev.leasehold.lab.fleet;

/**
 * One of the hosts that share a run's members, which are dealt out in turn.
 *
 * @param index from 0
 */
public record Host(int index, int count) {
  /** The host of a run on one machine. */
  public static final Host ONLY = new Host(0, 1);

  public Host {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("--host-index must be from 0 to one less than --hosts");
    }
  }

  public boolean runs(int member) {
    return member % count == index;
  }
}
