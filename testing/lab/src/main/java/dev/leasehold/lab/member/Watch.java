package dev.leasehold.lab.member;

import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.store.Key;

/**
 * Notes each key that a member takes, and passes all that it hears on to the checker's recorder.
 */
record Watch(Owners owners, int keys, int place, Observer recorder) implements Observer {
  @Override
  public void serving(long member, Key key, long epoch) {
    int number = Integer.parseInt(key.name());
    if (number < keys) {
      owners.claimed(number, place);
      recorder.serving(member, key, epoch);
    }
  }

  @Override
  public void stopped(long member, Key key, long epoch) {
    if (Integer.parseInt(key.name()) < keys) {
      recorder.stopped(member, key, epoch);
    }
  }

  @Override
  public void renewed(Lease lease) {
    recorder.renewed(lease);
  }
}
