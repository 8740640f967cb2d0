# One slow disk prevented any election

**Found by** a model-run test of the servers, as `SlowDiskBlocksElection`. One follower's syncs took 300 ms, which nobody noticed. After the leader had crashed and restarted, terms rose twice a second, and nobody won. With all disks at 200 ms it was the same.

**Cause.** A vote needs three syncs in a row. JRaft 1.4.1's `electSelf` starts the vote timer and then stores its own vote. `handleRequestVoteRequest` stores the term, and then the vote. Our timer ended the candidacy after 300 to 500 ms, JRaft gave up on each
request after 600 ms, and `Election` counts no grant after 500 ms. Each new try had a new term, and so three new syncs.

The last of those limits is a rule of safety. A replica of five or six may have forgotten a vote when it restarts, and waits just that long before it polls its peers.

| Option | Verdict |
|---|---|
| Longer rounds, or rounds that double | Not built. Every restart would have to wait for the longest round, and a replica of 0.9.1 would wait too little |
| Store the term and the vote in one sync | Not built. It only moves the limit |
| **Ask again in the same term** | Chosen, as `Candidacy`. A stored vote is repeated with no sync, so it arrives within a round of the old length |

**Fix.** When a round runs out, the candidate looks for a replica that gave it a pre-vote, is still connected, and has not answered in time. If there is one, it asks everybody again, for up to 10 s. Otherwise it gives up as before, so a split vote
or a dead leader's silence costs no more than it did. A replica that has just given or repeated its vote does not stand for 600 ms; otherwise a quick voter would raise the term just as the slow one answers.
A candidate still gives pre-votes, so one that cannot win blocks nobody.

Each round is an `Election` of its own, whose voters must meet every majority. Each repeated request passes `VotePromise` and `RestartRule` at both ends. So leases and restarts rest on what they did, and no message has changed.

The program now has a write 2.6 s after the restart, and 2.1 s with `all`.

**Cost.** None on quick disks. A candidate of 0.9.1 still gives up early.

**Test.** `SlowDiskTest` has votes that take 700 ms for each sync, in groups of three and five. Without the fix neither elects a leader in 60 s.
