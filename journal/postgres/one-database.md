# Only one server answers for a cluster

[The mark](own-database.md) told a copy that lacks writes from the cluster's database. It could not keep apart two servers that both have everything, and it was
compared only at a process's start. Three bugs came from that: [a logical replica](../bugs/logical-replica-admitted.md), [a move](../bugs/copy-and-original-both-serve.md), and
any process that reconnected elsewhere.

The mark is now a lease on a server. A process passes on a server's answers for 2.4 s after a mark that names it was written, and another server can be put in the mark only after it has
stood still for 2.5 s. Every call carries the name of the admitted server, so a reconnect, a pooler and a changed DNS entry are one case.

| Question | Chosen | Rejected |
|---|---|---|
| Where to check the server | In each call's first argument, a function that raises | At each new connection: a pooler changes the server under one. Inside `enter_2`: a replica's functions are not replicated, so an old one would ignore the check |
| When to check the permit | After the answer | Before the call too, which I wrote first. It adds no safety, and while the standby was away no commit was resent, so `DurabilityTest` hung |
| A running process meets a new server | It waits for the mark to age, as a newcomer does | Taking over at once. A restart, a promoted standby and a started base backup look alike from inside |
| The coordinator gives no answer for 250 ms | Keep the present server, and take no other | Letting the permit run out. That is sound, but every write would then depend on the coordinator |
| Who checks the standbys | The new process | `enter_2`, as for `fsync`. Processes of earlier releases call it too, and could not declare the new names |

## What it costs

After a restart or a promotion, calls go on 2.5 s after the last mark at the earliest, which is 1.5 to 2.5 s after the failure. If the coordinator is down as well, they wait for it. I measured no
speed. Each batch makes one more function call, which compares two strings.

## What is left

A process that runs but is cut off from the coordinator keeps its server. If a copy is made during that time and a process is started on it, and nobody else renews the mark, both answer until the
first hears the coordinator again. To the first process this looks the same as a coordinator that is down, through which writes are promised to go on. So one of the two promises must give, and the manual
says to stop all processes before a move. [A note in the database](../bugs/copy-while-cut-off.md) has since narrowed this.

Processes of 0.6.0 and earlier keep their old admission while they run.
