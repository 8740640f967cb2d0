package dev.leasehold.lab.member;

import java.io.Serializable;

/** Something that the lab has a member do. It runs in the member, on a thread that may block. */
public interface Order<R> extends Serializable {
  R carryOut(Worker worker) throws InterruptedException;

  /** An order with no result. */
  interface Plain extends Order<Boolean> {
    void run(Worker worker) throws InterruptedException;

    @Override
    default Boolean carryOut(Worker worker) throws InterruptedException {
      run(worker);
      return true;
    }
  }
}
