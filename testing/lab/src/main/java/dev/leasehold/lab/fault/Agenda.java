package dev.leasehold.lab.fault;

import dev.leasehold.lab.fleet.Fleet;

/**
 * Keeps several hosts in step through the faults. They exchange no messages, so each step has a
 * fixed time on the traffic's clock. On one host, a step follows the last at once.
 */
final class Agenda {
  private final Fleet fleet;
  private int second;

  Agenda(Fleet fleet) {
    this.fleet = fleet;
  }

  void begin(int second) throws InterruptedException {
    this.second = second;
    fleet.sleepUntil(second);
  }

  /** Returns when a step that comes so long after the previous one will be. */
  int after(int seconds) {
    return (fleet.host().count() > 1 ? second : fleet.second()) + seconds;
  }

  /** Waits for a step that comes so long after the previous one. */
  void next(int seconds) throws InterruptedException {
    if (fleet.host().count() > 1) {
      second += seconds;
      fleet.sleepUntil(second);
    }
  }
}
