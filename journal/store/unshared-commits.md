# Commits that unrelated keys share

`Committer` put any busy key's transaction into the member's one [crowd batch](../calls/market.md). That commit spans shards, so a dead one [locked a market](../bugs/dead-shard-locks-unrelated-keys.md) that had none of its keys.

| Option | Outcome |
|---|---|
| No crowd batch | `MarketTest` fails at Zipf 1.1, with 5,728 commits against its limit of 4,800 |
| A crowd for each set of shards | Not built. A later transaction on any of its keys would add a shard for all of them |
| **Only a transaction that needs every shard joins the crowd** | Chosen. `MarketTest` passes. Nothing changes on one shard or PostgreSQL; with three or more, transfers have no crowd |

A transaction whose lead keeps sharing commits across shards anyway [now joins too](../calls/backlogs.md).

**A wrong guess.** The first scenario held back all that the doomed shard sent except its prepares, and never left a key locked. It had also held back the probes by which that shard finds the other's leader.
The scenario now cuts the shard off at the moment of the other's vote.

**Left open.** Transactions with a key in common still share a commit, since the later one has read what the earlier wrote. A dead shard can thus lock a player who only traded with the same bank, if the commit's first
transaction ran at a key of that shard. To part them, a bank's commits would have to take turns among the sets of shards, or hold one transaction each. `SpreadingOutageTest` shows it.
