# Three stalls that stay

Each costs time, and no answer is wrong. The options were weighed against the code, and none was built.

## An owner that renews and answers nobody

It keeps its keys for 2 s of patience, 2.5 to 7 s of recalls, and a lease. Only the lease's end makes its reads from the heap stop, so no key can move sooner.

| Option | Why not |
|---|---|
| Refuse its renewals from the first complaint on, until it answers | The only rule that gives 3.5 s. A starved member answers late too, and then drops all of its keys, which loads the others. Five fixed recalls lost [11 to 81 of 250 members](starved-fleet.md), and the present rule 0 to 8 |
| Send the recall with the renewal, which still gets through | It helps where only the directory's link is cut, and not with an engine that is starved. The lease group would have to carry keys for every partition, in a new message |
| Fewer recalls while no owner is slow | It saves 2 s of 8, and the first slow owner of a burst pays with its lease |

## A member that is cut off from most owners (J81)

| Option | Why not |
|---|---|
| Recall keys for it | It then owns keys that most members cannot reach. Their recalls take them back, and each key stalls for 2 s at each turn. One member's fault would become everyone's |
| Recall only keys that nobody else has used of late | The directory sees no reads or forwarded writes, so the owner would have to refuse a recall. An ignored recall is what marks an owner as broken |
| Commit at the store, past the owner | The owner still serves the old value from its heap |
| Pass its calls through a coordinator | Sound, and the one to build. It is a new path for all calls between members, and puts their load on the servers that keep leases, in just those overloads in which members look cut off |

## A JSON table at a new member, while its entry's shard is down (J33)

The entry's copies are written after it, by whichever member next reads it, and nothing waits for them. So a copy can be any number of changes behind, and looks the same as one that is not.

| Option | Why not |
|---|---|
| Admit a build by a copy | It may lack the line that refuses this build, which then misreads values |
| Admit only a build that adds nothing to the copy | The copy may lack a returned field's hold. A member must count its arrival in the entry itself, or a census passes it over and it drops that field |
| Make a change count only once two of the three have it | Sound, but members of 0.10.0 and 0.9.1 write only the entry, and each change, hold and retirement would need a second shard |

`KnownIssuesTest` shows the first two, and `SpreadingOutageTest` the third.
