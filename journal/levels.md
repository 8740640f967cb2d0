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
