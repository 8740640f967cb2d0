# Checking a history that fits on no host

## The problem

A run of 1,000 members at a million calls a second left 19 GB of records. `lab merge` needed them all on one host, so that run was never checked. The next target has twice the rate.

| Option | Verdict |
|---|---|
| Check a sample of the keys | A fault that hits one key in a million is what a large run is for |
| Compress the records, or stream them to one host | One link and one machine's cores would still take all of it, and that host would read 20 million keys back alone |
| Have members record by part | 75 mapped files of each kind in each member, on the measured path |
| **Split each host's records after the run, and exchange them** | Chosen (`Parts`, `SharedCheck`) |

The first three were rejected on paper.

## Why it is the same check

Linearizability is local: a history has it if each key's has. A retry names the same key, so it lands in the same part, and each part's gold must add up by itself.
Only a member's lease spans its keys, so every part gets all renewals. A transfer ties two keys' orders together. Checking its halves apart would miss a torn one, so such records are refused.

Keys are dealt out by their remainder, since the hot ones have neighbouring numbers. A host's processes share one clock, so their records go in one file for each part. A file for each process and part would be mostly padding.
A report therefore names the host, and not the member.

The keys are read back after the exchange, which shows that every host's members have ended. The first host fails the run unless as many calls were checked as were recorded.

A host's share of the target is under 10 million calls. With that many made-up ones, on four cores and in one run, the split into 75 parts took 1.8 s and 528 MB, and the check of a part 4.2 s.

## Losing a zone

Hosts exchange no orders, so they and whoever kills the servers are given one time on the wall clock. The load starts when the hosts are ready, and is steady until then.

Two things in the lab did not scale to a third of 1,000 members. It asked for all of the lost keys within 0.6 s, which would be 13 million calls; `--reconnecting` takes a share.
And each survivor drew from the players of all 333 lost members, and kept one draw in 667, which is half a million draws a second. It now has a table of its own guests.
