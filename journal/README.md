# Journal

Each entry is one design decision: its problem, the options with their numbers, and what failed. An entry tells of its own time, and a later one may
replace its design. [docs/](../docs) describes the product as it is. [bugs/](bugs) has one file for each bug, and the patches here are designs that were not kept.

## Members and their calls

- ["Reused" is said only on proof](argument-forms.md), replaced by [A receipt keeps its argument](kept-arguments.md)
- [Why a retry's check does not look into an own collection's fields](fields-of-own-collections.md)
- [What callers do with their threads](callers-threads.md)
- [Why waiting callbacks get no thread each](waiting-callbacks.md)
- [Checks on the way to 0.9.0](checks-0.9.0.md)
- [What no rule on clocks can mend](clocks-that-cannot-tell.md)
- [The member sends each shard its part (not released)](direct-commit.md)
- [The member's engine, rebuilt](engine.md)
- [Which clock ends a key](expiry-clock.md)
- [Expiry](expiry.md)
- [The feed: the members' half](feed.md)
- [Bounds on a feed's reads, and a cursor within a page](feed-bounds.md)
- [How a shard keeps feeds and timers](feeds-and-timers-in-the-shard.md)
- [The first touch of a key](first-touch.md)
- [Refusing every change that is not known to be safe](forms.md)
- [Changes of meaning that have a plain fact](plain-facts.md)
- [Six stops in a deploy, and the codec's goals checked again](values-0.9.1.md)
- [Forward or move](forward-or-move.md)
- [What was built after 0.9.0's candidate, and held back](held-back.md)
- [Leases, and what fences an old owner](lease-fencing.md)
- [Reading a key while a transaction commits on it](loan-promises.md)
- [Transfers among several busy keys](market.md)
- [A caller's name is checked inside its commit (not released)](names-in-the-commit.md)
- [Outcomes: never telling a caller what is not so](outcomes.md)
- [Showing that a process cannot work](problems.md)
- [One account of what a member can reach](reach.md)
- [Three stalls that stay](stalls-that-stay.md)
- [Copies of keys that everyone reads](read-copies.md)
- [Receipts: where a write's outcome is kept](receipts.md)
- [Shared loans: two hot keys, and many keys at once](shared-loans.md)
- [Checking a history that fits on no host](split-check.md)
- [1,000 members, 20 million keys and 2 million calls a second](thousand-members.md)
- [Timers that apply once](timers.md)
- [Transactions: lending, and the order of keys](transactions.md)
- [A suspension that the wall clock hides](two-clocks.md)
- [Watching a key](watches.md)
- [One thread's writes keep their order](write-order.md)

## History

- [How a shard keeps history](history-in-the-shard.md)
- [History on PostgreSQL](history-on-postgres.md)
- [Each key's history: the members' half](key-history.md)
- [What a record says of sends and timers](restore-and-other-sides.md)

## Values

- [A new field stops only its own key](added-fields.md)
- [A check of meaning in each value (not released)](check-in-each-value.md)
- [Reading users' class files](class-files.md)
- [A second look at the codec](codec-second-look.md)
- [Checking the API, other libraries' versions and the manifests](compatibility.md)
- [What a missing field and a stored constant mean](defaults.md)
- [No guess about copies, and a hold on new fields](held-fields.md)
- [Values that read back, in every build](json-codec.md)
- [Code on large values](large-values.md)
- [Arguments, results and events carry their own legend](legends.md)
- [What deploys and decoding still get wrong, and why](limits-of-deploys.md)
- [Objects that decoding has not made](shared-objects.md)
- [Reading back with the same behaviour](read-back.md)
- [A codec that stores state](stored-state.md)
- [The cluster keeps each table's fields](table-entries.md)
- [One rule for fields that a build does not know](unknown-fields.md)

## PostgreSQL

- [Recording every call to PostgreSQL](anchor.md)
- [Feeds and timers on PostgreSQL](feeds-and-timers-on-postgres.md)
- [Where a call through a gateway waits](gateway-batches.md)
- [Gaps that grow with the batch](gateway-gaps.md)
- [Sixteen busy members through a gateway](gateway-rate.md)
- [Gateways at size](gateways-at-size.md)
- [Store gateways](gateways.md)
- [Only one server answers for a cluster](one-database.md)
- [A cluster knows its own PostgreSQL database](own-database.md)
- [The store on PostgreSQL](postgres-store.md)
- [Losses on PostgreSQL that nobody can see](postgres-unseen-losses.md)

## Replication and recovery

- [Only an order begins a group](beginning.md)
- [What servers get back after a repair](facts-after-repairs.md)
- [Naming groups, and following `replace`](following-replace.md)
- [Which coordinator is the cluster's](generations.md)
- [Growing a group to six while it serves](growing.md)
- [Reads with no quorum round](leader-lease.md)
- [PostgreSQL under a long snapshot, and the age of a row](long-snapshots.md)
- [A lost shard takes a few transfers' parts on healthy shards with it](lost-home.md)
- [A group that has lost most of its disks](lost-majority.md)
- [Spreading the leaders](preferred-leaders.md)
- [The Raft library, and what had to be replaced in it](raft-library.md)
- [What a round of replication costs](raft-rounds.md)
- [Simulating lost disks](recovery-simulation.md)
- [A replica that returns with an old or empty disk](restart-rule.md)
- [Invariants in the servers](server-invariants.md)
- [A shard and its own past](shard-identity.md)
- [Bounding a shard's restart](shard-restart.md)
- [Mistakes that went unnoticed](silent-losses.md)
- [Six replicas, to survive a zone and a restart](six-replicas.md)
- [Snapshots get a storage of their own](snapshot-storage.md)
- [What `trust-disk` orders](trust-disk.md)
- [A leader that one caller cannot reach](unreachable-leader.md)
- [What a repair cannot see](unseen-by-repairs.md)
- [The vote of a replica that is catching up](votes-while-catching-up.md)
- [Members as witnesses of a group's log](witnesses.md)

## The bundled store and the directory

- [Cold rows: what a key's first touch costs a shard](cold-rows.md)
- [What a commit costs a shard](commit-cost.md)
- [Commits that span shards](cross-shard-commit.md)
- [The directory](directory.md)
- [A directory that is full](full-directory.md)
- [Patches: writing less to the store's disk](patches.md)
- [Changing the shape under load](reshaping.md)
- [Our code against RocksDB's and Netty's source](rocksdb-and-netty.md)
- [Scanning and importing](scan-and-import.md)
- [The store's engine](store-engine.md)
- [Commits that unrelated keys share](unshared-commits.md)
- [When a shard's disk falls behind](write-backlog.md)

## Overload

- [Waiting must cost less than working](closed-loop.md)
- [Where a cold fleet's calls fail](cold-fleet-traced.md)
- [What a full machine wastes](full-machine.md)
- [A fleet that starts cold at full rate](cold-fleet.md)
- [Many owners at once, and a rolling restart](mass-takeover.md)
- [Overload](overload.md)
- [Why an overrun shard never recovered](bugs/overrun-shard.md)
- [Answers say how long they queued](queue-times.md)
- [A fleet that is short of CPU](starved-fleet.md)
- [A hot key that starved in a slow fleet](starved-keys.md)

## Connections and releases

- [Messages from their declarations](declared-messages.md)
- [Why a clean restart lost calls](deploys.md)
- [When names fail](host-names.md)
- [Letting the wire evolve](levels.md)
- [The cost of one message](message-cost.md)
- [Small network faults that stopped the main job](network-faults.md)
- [Refusing processes before 0.7.2](oldest-release.md)
- [What TLS did to a fleet of 400](tls-at-size.md)
- [The transport](transport.md)

## Speed

- [The baseline](baseline.md)
- [What the JIT costs a cold member](compilation.md)
- [What the fixes of 0.7.0 to 0.7.2 cost](cost-of-0.7.0.md)
- [The figures of 0.3.0](figures-0.3.0.md)
- [What limits one hot key](hot-keys.md)
- [Idle keys and the garbage collector](idle-keys.md)
- [Where the CPU goes, and the JVM's options](jvm.md)
- [The peers, and what was tried to make them faster](peers.md)
- [What keeps reads over 2 ms](read-tail.md)
- [A new JVM's first second](rehearsal.md)
- [Hundreds of members on separate machines](scale-out.md)
- [A short common path](short-path.md)
- [Fewer wake-ups](wake-ups.md)

## Checks and tools

- [Fitting into someone else's service](adoption.md)
- [Why an audit that starts on 0.4.0 reports violations](audit-from-0.4.0.md)
- [Trying to shrink the core](core-size.md)
- [Saying what went wrong](diagnosis.md)
- [Checking every operation of a run](history-checker.md)
- [What the checks of 0.8.0 found](independent-check-0.8.0.md)
- [The independent check](independent-check.md)
- [Looking into a running cluster](inspection.md)
- [Measuring a fleet from the cores that it runs on](lab-measurement.md)
- [Latencies, outcomes, the dashboard and the alerts](metrics.md)
- [Running the checks side by side](parallel-ci.md)
- [A second reading of the tests that 0.8.0 changed](second-reading-0.8.0.md)
- [A second reading of the tests that 0.9.0 changed](second-reading-0.9.0.md)
- [The seeded simulation](simulation.md)
- [What the testers found in 0.9.0](testers-0.9.0.md)
- [The manual's steps, older data and fault programs, on 0.9.0](release-check-0.9.0.md)
- [How the simulation's checker missed an order](bugs/search-missed-an-order.md)
- [A test of 0.9.0's late fixes](late-fixes-0.9.0.md)
- [The last sweep of seeds for 0.9.0](bugs/seeds-of-0.9.0.md)
- [The last check of 0.9.0](final-check-0.9.0.md)
- [The requirements on identity and zones, checked](requirements-37-39.md)
- [A second reading of the tests that 0.9.1 changed](second-reading-0.9.1.md)
- [A second reading of the tests that 0.11.0 changed](second-reading-0.11.0.md)
- [Mistakes that were planted to try the tests](planted-mistakes.md)
- [Trying to break the five rules of identity](identity-test-0.9.1.md)
- [Is 0.9.1 slower than 0.9.0?](figures-0.9.1.md)
- [The last check of 0.9.1](final-check-0.9.1.md)
- [Verdicts on the suspects of 0.9.1](verdicts.md)
- [What the tests of 0.10.0 found](testers-0.10.0.md)
- [What 0.10.0's fixes cost](figures-0.10.0.md)
- [What 0.11.0's fixes cost](figures-0.11.0.md)
- [What 0.11.1's fixes cost](figures-0.11.1.md)
- [The last check of 0.11.1](testers-0.11.1.md)
- [Scenarios on other seeds](scenario-seeds.md)
