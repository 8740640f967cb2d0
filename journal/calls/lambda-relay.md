# Lambdas on a hot key pass the value on

## The problem

A lambda runs in its caller's process, so the owner reserved the key for a round trip. With 9 ms between members a key could serve 110 members' turns a second, and the hottest key of the full-size run was asked for 160.
With 20 members and 3,200 writes a second, one lambda in 20 raised the p99 of all writes from 53 to 524 ms.

My first guess was that commands queued behind reservations at the owner. They do not: they pass after each one, and commands from threads of their own had a p99 of 41 ms in the simulation.
They wait **behind their own thread's lambda** (P9), and that waits for the other members' turns. So the lambdas' own latency is what matters.

## The limit

A lambda's result is valid only if no write came between its input and its commit. So while its code is in another process, other writes either wait or void it, and no design can let them pass freely.
The value must also visit each process in turn, which takes at least one trip for each. That is half of a round trip, so twice the old rate is the limit unless code moves to the owner.

## Options

The simulation's figures are the p99 of all writes, in ms, with a round trip of 9 ms and one lambda in 20. Each member calls from one thread, except in the last column.

| Design | 20 members, 600 a second | 20, 3,200 | 20, 6,400 | 50, 3,200 | 50, 3,200, a thread for each call: commands; lambdas |
|---|---|---|---|---|---|
| One reservation for each member | 62 | 110 | 161 | 207 | 39; 243 |
| Only: a lambda's request follows its thread's earlier write, and does not wait for its commit | 48 | 113 | 162 | 210 | 39; 243 |
| Only: a relay of up to 8 members | 60 | 87 | 110 | 104 | 60; 79 |
| **Both, with relays of up to 4** | 46 | 65 | 98 | 81 | 50; 89 |
| Both, up to 8 | 46 | 70 | 99 | 71 | 60; 79 |
| Both, up to 64 | 46 | 70 | 103 | 79 | 59; 77 |

A longer relay helps lambdas little, and makes other threads' commands wait for all of it. With four, they wait five trips at most, where they waited two.

Real processes ran `lab run hotkey --members 20 --rate 3200 --round-trip-ms 9` on 8 cores each of a 32-core machine, three times. Other tenants disturbed that machine badly.

| Write p99, ms | The quietest run | A disturbed run | The most disturbed run |
|---|---|---|---|
| 0.11.1 (four clusters at once) | 178 to 190 | 175 to 180 | 326 to 590 |
| Following alone | 180 | 254 | 5% failed |
| Relays of 8 alone | 148 | 234 | 25% failed |
| **Both, relays of 4** | **121** | 307 | 5% failed |
| Both, relays of 8 | 118 | 215 | 8% failed |
| Seconds that the machine's CPUs waited, for 0.11.1; for the rest | 53; 2 | 60; 177 | 416; 375 |

The median write took 57 ms in every quiet run, which is the commit. The median second's p99 fell from 159 to 99 ms. Only the quiet column compares like with like. Why the new code failed calls in the most disturbed run, even with no relay, is not known.

Two designs were weighed and not built:

- **Send the lambda's code to the owner.** Only this would remove the trips. But a lambda may read its process's state, and has no name that another build shares. A registered command is that design, and the guide advises it for hot keys.
- **Send waiting commands along the relay,** to be run by its members. Commands would wait one round trip however long the relay, but other members would run them without the key's receipts.

## What failed at first

The first relay was worse than none in the lab (p99 of 500 to 1,100 ms against 198, on four busy cores), though the simulation had promised a gain. Counting at the owner showed why. Any break in a relay voids all results behind it, and each thread's later writes with them.

| Cause | Mend |
|---|---|
| 3% of the lab's lambdas repeat an earlier id. The receipt answers, so the state that the next member computed from never exists | Code that runs aside, which includes every likely retry, takes the last turn. Conflicts fell from 173 to 76 in 15 s |
| A member whose last write could not be sent left its turn to lapse | It sends `TurnOver`, and passes the value on |
| A reservation's length shrank so quickly that up to one turn in 20 lapsed | It shrinks eight times more slowly. With the mend above, lapses fell from 28 to 12 in 15 s |

The simulation's `delay` reorders messages, which no connection does, and made even plain commands collapse. `addRoundTrip` keeps their order.

A lambda on the member's own key still waits for the earlier commit. Following it there turned "not applied" into "unknown" during a stall of the store, and saves no trip.

## What stands in the way

- The relay has not been compared with 0.11.1 under an even lack of CPU. With interpreted members both collapsed, and the relay answered 54 writes a second against 133 without it. Measure that first.
- No workload but `hotkey` has been run with a round trip added, so what loans suffer is not known.
- One trip for each member's turn: about 180 turns a second at 9 ms. Past that, each member waits for a round of all the others, though it then runs all of its lambdas at once.
- A repeat whose id is under a second old, or a result that waits for a look-up of its id, still breaks or holds up its relay.
- A relay makes members connect to each other that may not have met. The first such trip can lapse, and the owner then answers that member itself.

## A backlog of lambdas

Two loops were quadratic, and after an overload `hotkey` could answer 70 calls a second for over 20 s. Each result that queued moved all results before it, which took 29 KB of allocation for each of 4,000.
Each reservation ran its thread's whole backlog, of which only 1,024 could be sent: 8,000 lambdas ran 35,244 times. Results now have their own queue, and a chain ends where the lane's room does, so each runs once.
