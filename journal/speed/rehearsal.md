# A new JVM's first second

## The problem

A rolling restart should give no error and no wait over 100 ms. In 0.2.0, at 400 members, it gave 33 errors and waits of 2.3 s.
[The waits were the new members' own calls](../ownership/mass-takeover.md#the-rolling-restart), and the errors were calls that the pacer had held.
Three causes were suspected and had not been told apart: cold code, dialling every peer, and looking every key up.

All runs here are single, on 8-core virtual machines whose speeds differed by up to two times. A sixteenth of the fleet is restarted every 7 s.

## What the time went to

We logged every call over 80 ms with each of its hops, and sampled each thread's time on a core and in the run queue.

Look-ups and dials were not it. A slow call was slow at every hop, even at those inside its own process, and a profile of the
first second was flat. The new engine ran for only about 120 ms in each 400, and waited twice as long for a core. The machine was full:

| In 400 ms, on a machine with 16 members | Steady | During the restart |
|---|---|---|
| The running members' engines, on a core | 370 ms | 800 ms |
| The same, waiting for one | 40 ms | 2,500 to 4,400 ms |
| Compilers | 80 ms | 400 to 900 ms |

Every JVM of the last minute is still compiling, and runs slower code meanwhile. So the waits grew with each step of the restart. These machines' kernel also
packs threads onto few cores: a fifth of the time was idle while 12 to 38 threads were runnable.

## Options

| Option | Outcome |
|---|---|
| Dial every peer at the start | Not built. Members must connect on demand, and a cold fleet of 1,000 would make half a million connections |
| Rehearse on reserved keys of the real cluster | Not built. It leaves rows and receipts in the user's store, and moves no key without a second member |
| Rehearse on engines in memory | Not built. It needs a fake network, and leaves Netty cold, which is about half of the engine's time |
| **Two throwaway members and a stand-in for the servers, on loopback** (8fcd15b) | It runs the real code from `get` to the socket, and needs only an actor that says yes |

The rehearsal plays 400 keys, or as many as fit in 1.5 s. With loading its classes it took 2 s on a quiet machine. On a full one it
took 3 s and got through 25 to 190 keys, so it does least where it is needed most. A longer limit would hold up every start on such a machine.

With it came three smaller changes (97c69f7), which were not measured apart. The pacer waits for 3 s of lag, not 1. A member finds the servers' leaders as it joins. And
a peer that has hung up is not dialled again just to learn that it has left.

| 25 machines | Errors | Longest read, write | Read, write p99 |
|---|---|---|---|
| 400 members, 0.2.0 | 810 | 3,013, 3,159 ms | 39 to 586, 82 to 1,057 ms, by machine |
| 400 members, with the rehearsal | 0 | 948, 1,634 ms | 28 to 136, 54 to 199 ms |
| 200 members at half the rate, with it | 0 | 176, 191 ms | 19 to 24, 27 to 34 ms |

So the rest is a matter of cores. In the last row the steady seconds had waits of up to 124 ms too.

The price is a start that is 1 to 3 s longer. The slowest machines then needed 8 to 9 s for a step of the restart, not 7.

## Not the end of the errors

Two later runs of the second row had 202 and 8 errors. The records of who served what showed that both bursts of the 202 began in the second in which the hottest key, with
4,000 calls a second, went to a member on the slowest machine. One of those two times its JVM was ten minutes old, so that is not cold code. A freed key goes to whoever
asks first, however short of CPU it is. Letting a lagging member pass such a key by was not tried. With the 400 members on 50 machines there was no error, and the longest wait was 458 ms.

The ten-minute run first failed its check with 100 violations. We had allowed 20 ms for the clocks before measuring them. They had drifted 33.5 ms apart, and
the first example was between the two extremes. With 35 ms the same records have none.

When the steady write p99 then rose from 33 to 88 ms, we suspected a JVM option that had just been taken from the servers. Putting it back gave about 100 ms. The hosts
were stealing up to 20% of the servers' time.

## The lab's share

Two faults of the lab were in those figures (819543f), so the first row overstates what the product has gained.

- A host that had finished killed its members, while a slow host was still restarting its own. We took that host's 3 s waits for
  a new bug, until they all turned out to fall in the same seconds. Some of the 810 errors are of this kind. Hosts now wait for each other.
- Every 5 s all members made their reports at once, and stalled. Taken in turn, with the same repeated writes, the steady write p99
  fell from 25 to 64 ms by machine to 18 to 26 ms.

## A test that had passed by luck

The new probes shifted the simulation's random numbers, and a scenario failed in which one read leads to a takeover. That had
worked only when the crash happened to be noticed. Otherwise the store answered the read after 100 ms, before the owner's 300 ms were up, so
nobody ever found it silent, and each later read waited again. A read now goes on watching its owner after its caller has the answer (f3615ad).
