# The vote of a replica that is catching up

Under [the restart rule](restart-rule.md) a replica's vote counted only in a unanimous election until it had copied a leader. So a group of three that lost its leader during a copy stopped: [for good](../bugs/rotten-log-stops-shard.md), if that leader's disk was damaged.

| Option | Verdict |
|---|---|
| A leader with a damaged log hands over first, as one with a damaged snapshot does | The first plan. JRaft goes into its error state when an entry cannot be read, and then casts no vote. Not built. |
| Give JRaft a stand-in for the entry, and never send it | The same call feeds the state machine and the search for conflicts. Not built. |
| Count every vote of a replica that has polled | It loses a write that the replica forgot, and that only the dead leader has. |
| **Count it for a log that reaches the polled leader's end** | Chosen. It covers any death of the leader, and changes no message. |

## The rule

Replica F has restarted and finished its poll, so its floor is at least every term in which it acted before. While most disks have data, it hears from a leader of term *t*, no lower than the floor, whose log ends at index *n*.
It keeps (*t*, *n*) in memory as its **bound**. From then on:

1. Its vote counts in full for a candidate whose log ends at or beyond the bound. The candidate must have caught up itself, and every other check of a vote remains.
2. It follows a leader of at least its floor, however many disks are emptied later.

## Why no confirmed write is lost

Raft needs two things of a voter: it votes once in a term, and its candidate has every entry that was committed with its help.

- **Votes.** A candidate's term is above that of its last entry, so above *t* and the floor. F has forgotten no vote in such a term.
- **Entries acknowledged since the restart** are on F's disk, and JRaft compares the candidate's log with that as ever.
- **Entries acknowledged before it** were acknowledged in terms up to the floor. One that is committed in a term below *t* is in the log of *t*'s leader, by induction over the terms. One of term *t* was in that log before F restarted. The report
  answers this start's poll, and a leader's log only grows, so both lie at or before *n*. A candidate whose last entry is of term *t*, at *n* or beyond, has that whole log. One whose last entry is of a later term has a log from
  a later leader, which has them by the same induction.

So F grants in full only what it would have granted after an instant copy, which the rule has always allowed. A leader's log ends in its own term from the moment that it leads, so the bound is a real position. The leader lease rests on `VotePromise`, which is untouched.

The second part follows in the same way. An empty majority is dangerous because it may have had terms that no poll shows. F's poll was made before that was so, and F remembers all that it has done since.
After an instant copy it would follow any leader of at least its floor, and a disk that was emptied later would count as the only lost one. F differs from such a replica only in being slow, and in still reporting itself empty, which makes the others wait.
Without the bound's cover it joins no election of an empty majority, as before.

## Checks

`RestartRuleTest` has each edge of the bound. `ReplicaGroupTest.nobodyLeadsWithoutAWriteThatOneReplicaForgot` and `ReplicaChurnTest` are unchanged.
