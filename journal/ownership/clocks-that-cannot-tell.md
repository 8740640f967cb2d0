# What no rule on clocks can mend

Three known limits (X18, X19 and X24) were looked at again for a fix. None has one within the brief, which asks both for reads at heap speed and for a dead owner's keys to be taken over.

## A pause that neither clock shows (X18), and clocks whose rates differ (X19)

Take two runs. In both, an owner has its lease renewed, and then hears nothing more.

1. In the first, the owner reads a key a millisecond later. It must answer from its heap, or no read is local.
2. In the second, its machine stands still for a minute, with all its clocks. To the others that is a death, so they must take the key over, and one writes it. The owner resumes, and reads the key.

Up to that read the owner's memory, clocks and messages are the same in both runs. So it gives the same answer, which in the second is stale. A clock that runs slow by more than the margin is the same case, spread over time.

| Way out | Why not |
|---|---|
| A round trip for each read | It gives up the heap-speed read, which is the product |
| Never take a key from a silent owner | A crash then makes its keys unusable until an operator steps in |
| A third clock: the TSC, `/proc/uptime`, the hardware clock | The second stops with the others, and the first may: see [below](#no-design-sees-the-pause). The last needs root, counts whole seconds, and is the hypervisor's to stop too |
| Look at the socket before each read | It is a system call for each read, and the owner may be cut off, as it is in `UnseenPauseServesStaleValue` |
| Have the host say that it paused the machine | It works only on hosts that offer it, and is the operator's step that the manual already asks for |

Writes are safe in both runs, since the store checks the epoch. `UnseenPauseServesStaleValue` stays as the test that shows the stale read.

## A member whose clock is behind shows an expired key (X24)

A member cannot tell "my clock is a day behind" from "the coordinators' are a day ahead". It could go by the coordinators' majority, but three coordinators often share one time source, and one wrong source would then delete every
expiring key for good. Showing a key too long can be undone, and deleting it cannot, so [both must agree](../features/expiry-clock.md). Any member with a right clock removes the key, for the slow one too.

## No design sees the pause

`UnseenPauseServesStaleValue` was looked at again for 0.8.0, and stays an assumption. Take two runs. In one the owner is not paused, and must answer a read from its heap, since that is what the lease is for.
In the other it is paused with its clocks, another member takes the key and writes it, and the owner resumes. Its memory, clocks and mail are the same in both, so it answers in both. One of three things must go:

| Way out | Why not |
|---|---|
| A round trip for each read | That is the store without the cache |
| No takeover until the old owner agrees | A dead owner's keys would never be written again |
| A signal from the host | None is both general and cheap. The `vmclock` page marks a migration or a restore, and we found no promise for a plain pause. A PTP clock of the host costs a system call for each read, and native code on Java 17. KVM's flag for a stopped guest is for the guest's kernel |

Reading the waiting mail first does not help: the owner may be cut off, as it is in the program.

We had written that the TSC stops with the other clocks. [A report on QEMU's list](https://patchew.org/QEMU/2d375ec3-a071-4ae3-b03a-05a823c48016@oracle.com) shows a guest on `tsc` counting through `stop` and `cont`, and one on `kvm-clock` losing the time.
So the manual advises `tsc` on x86. All of this is from reading. No machine was paused.
