# Reading a key while a transaction commits on it

## The problem

An owner shows a key's old value while a plain write commits. It hid the key while a commit held loans, because a lender that gives up reloads
its key, and could then show the transaction while the lead still showed the state before it (P7). In `trades` the hottest bank takes 8% of all bank calls and has a transfer
out most of the time, so its reads took as long as a write. That is about one read in a hundred, and so it set the read p99.

## Options

| Option | Outcome |
|---|---|
| Every claim waits, as a direct read does | Not built. A member of 0.4 would not wait, and no member knows when the last of those has gone |
| The store holds back the answer to such a claim | Not built. Both stores would need a new mark in the row, and every replica would have to be upgraded first |
| The lent key goes on showing its old value too | Not built. The lead could publish only after each lender had answered, which is a message and a round trip more for every transfer |
| **The lender promises that nobody will claim its key for 100 ms** | Kept. It is the lease that read copies have, and no store changed |

A loan that is lent ahead states the promise on the borrower's steady clock, which the lender knows from its responses. One that was asked for counts it from the request.
The lead shows its old value until the earliest promise in the commit, and for 50 ms at most. A lender of 0.4 promises nothing, and the lead is then hidden as before.

## What it gains

Measured in the simulation, since the machine was too busy to show a p99. The traffic has the shape of `trades`: 8 members, 80,000 keys, 100,000 calls a second, two shards, a synced round
of 0.1 to 1 ms and no stalls, with CPU free. The seed decides every figure, so each is one run.

| | Reads over 1 ms | Those of banks | Read p99 | Banks' read p99 | Read p99.9 |
|---|---|---|---|---|---|
| Before | 0.79% | 2.66% | 0.81 ms | 1.63 ms | 2.11 ms |
| With promises | 0.17% | 0.24% | 0.55 ms | 0.62 ms | 1.16 ms |

Writes did not change. What remains are reads of lent keys.

**Real processes have not confirmed it.** `trades` with 4 members, 500,000 keys and one shard on 8 cores of a busy machine, in three pairs of sweeps with 7 or 8 s a rate; read and write p99 in ms.
2bc7151 has every other change of those hours too. It ran first in each pair.

| Calls a second | Servers' heap | f9f6748 | 2bc7151 |
|---|---|---|---|
| 50,000 | 1 GiB | 8.5 / 21; 9.3 / 23 | 5.7 / 148; 7.6 / 18 |
| 100,000 | 1 GiB | 6.6 / 16; 10.6 / 24 | 77 / 285; 20 / 52 |
| 150,000 | 1 GiB | 8.1 / 27; 9.2 / 24 | 10.7 / 63; 53 / 167 |
| 100,000 | As shipped | 10.0 / 24 | 9.7 / 27 |
| 150,000 | As shipped | 7.2 / 20 | 5.3 / 14 |

The bad figures come from spells of one to three seconds, whose cause was not found. Claims matched the keys taken, so they were no fences. Moves fell to a fifth, since a transfer no longer takes another member's cold player.

## Rules taken out

The races need a claim within 50 ms of a commit whose answer is late, so each has a scene in `LoanPromiseTest`.

| Taken out | What notices |
|---|---|
| A direct read of the lent key waits, as for the lead | Seed 455 |
| The lead is shown no longer than the promise | `aLoanThatCameLateLeavesLessTimeBeforeItsLenderFencesIt`, both ways |
| A promise that was asked for counts from the request, and not from the answer | The same, for a loan that was asked for |
| No promise outlasts the lender's lease | `aLenderWhoseLeaseIsEndingPromisesNothing` |
| A recall waits for the promise | `aRecallWaitsForThePromise` |
| A member that closes keeps its lease until its promises end | `aLenderThatClosesKeepsItsLeaseUntilThePromiseEnds` |

1,500 seeds passed without the second, the fourth and the sixth. `Ownership` also checks that no key is given up during a promise; that check was off in these runs.
