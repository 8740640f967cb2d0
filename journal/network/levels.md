# Letting the wire evolve

## The problem

Every link demanded an equal wire version. So 0.3.0 added its patch commits under the old number, and a server that was
upgraded last could be sent a log step that stopped it. 0.4.0 changes far more, and has to replace a running 0.3.0 one
process at a time, in any order.

## The greeting

0.3.0 ignores bytes after the three fields of a greeting that it knows. The release's name and a level go there, and a
greeting without them is 0.3.0's. Raising the wire version instead would have needed a second dial after each refusal.

One level stands for all that a release adds. A bit for each feature would allow mixtures that no build has and no
test runs.

## Who decides a message's form

| Option | Verdict |
|---|---|
| The actor asks for the peer's level, and sends what fits | Not enough. The first message is sent before there is a link, and a peer can restart as another release between the question and the write |
| The shell asks the message, `Message.at(level)`, once it knows the link | Chosen. The answer is the message, an older form, or nothing, which every protocol already survives as a loss |

Messages are encoded when they are sent, so that one which is too large fails in the turn that made it. While there is
no link they are encoded at this build's level and also kept as objects, to be encoded again if the greeting is an old
one. What was encoded for a link that an older one has replaced is dropped and reported as a disconnection. A new form
has a new tag, so readers need no level.

## Log steps

A link's level says nothing about a replica that is down, and will read the log later. So a group's level is in its
log: the leader appends a mark once it is connected to every replica at the new level, and snapshots carry it. From
then on Raft's port refuses an older replica, with a sentence that 0.3.0 logs. The price is that a server cannot be
rolled back once its whole group has been upgraded. A replica that is rolled back in the milliseconds between the
leader's look and the mark stops at the mark, and loses nothing.

## Members have no such mark

"Every member is new" could be learned from the lease group, but it would only stay true if old members were refused
from then on. That forbids rolling a service back, and starting old services on new servers. So members choose by each
peer's level, and whatever they write into a row must be safe in the hands of an old owner.

## Checked

`lab run tidewater --members 4 --rate 4000 --upgrade-from` 9ee0334 replaced six servers and four members in a seeded
order: 292,174 operations, no error and no violation. `LevelsTest` and `GroupLevelTest` play an old process with its
greeting's bytes.

## Dropping 0.3.0 (in 0.5.0)

The code for running 0.3.0 processes was in 76 files, and about 600 lines went. A greeting without a level is now refused
by the listener and by the dialler, and 0.3.0 logs the sentence that it is sent.

Three things looked like code for 0.3.0 and were not:

- **The short form of `Forward`** (tag 16). Every release sends it for reads, which need none of the last three fields.
- **The ordinal of `ID_REUSED`.** It is never sent, but two later constants are.
- **The level 0.3 itself.** A group that has logged no level is at it, also in a new cluster.

The last one set a trap. A shard at that level rejected marked receipts, and members then fell back to plain ones for 5 s.
With the fall-back deleted, a group that lost a replica before its first mark would have stopped such keys for good.

| Option | Verdict |
|---|---|
| Keep the members' doubts and the shards' rejection | About 100 lines for a process that is refused |
| Take a group without a mark to be at 0.4 | A follower of 0.4 would still admit a replica of 0.3.0, and could pass it entries that it misreads |
| The leader logs 0.4 before any other entry, without asking | Chosen. Followers of 0.4 then refuse 0.3.0 too, and no role needs to look at the level |

I expected the common case to be a cluster that was stopped at 0.3.0 and comes back with a replica missing. It is not: a
group that has wholly restarted waits for every replica anyway. The trap needs a replica that dies just after that election, or a group of five.

The PostgreSQL migration still patches the procedures of format 1 (25 lines). Dropping them would "refuse" a 0.3.0 member
that runs under coordinators of 0.4, but then one early process of 0.5 would stop a whole old fleet. And `finish_upgrade` of 0.4.x expects them.

Checked with real processes of 9ee0334, on seven servers and on PostgreSQL with three coordinators. A member of 0.3.0 wrote 900 keys with 1,800
requests under its own ids. Each later check read every key and retried every request.

| Step | Result |
|---|---|
| A new member, gateway or `status` calls old servers | Each names the refusal. The database is not migrated |
| One new coordinator and one new shard replica among old ones | Both sides log it. Their folders then open under 0.4.1 |
| All servers killed at 0.3.0 and started new | No wrong key or retry on either store, also after `finish_upgrade`. A backup of 0.3.0 restores as whole |
| An old member or server calls new servers | It fails to start, or logs the refusal and never gets ready |

`audit --upgrade-from` b203122 ran at 2,000 calls a second on a machine with three times as many runnable threads as cores.

| Store | Seed | Answers | Result |
|---|---|---|---|
| Bundled | 1 | 257,961 | No violation |
| PostgreSQL, direct | 3 | 201,172 | No violation |
| PostgreSQL, gateways | 2 | 208,023 | One read was `LATE`: it returned the right value after 3.565 s, where 3.5 s is allowed |
| The same | 2, again | 215,545 | No violation |
| The same | 4 | 223,388 | No violation |

The late read came 40 s after the last process was upgraded, as the store came back from its standby's crash. The reads that were started in the same
millisecond ended by 3.0 s, and the member completed 1,600 other calls meanwhile. That fits one of its two callback threads waiting for a core, which the
audit does not count as a freeze. It is not proven.
