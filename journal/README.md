# Journal

Each entry is one design decision: its problem, the options with their numbers, and what failed. An entry tells of its own time, and a later one may
replace its design. [docs/](../docs) describes the product as it is.

The decisions are in one folder for each area, and are listed below. [bugs/](bugs) has one file for each bug. [attempts/](attempts) has the patches of designs
that were not kept, and [programs/](programs) has the programs that entries measured with.

## Calls, transactions and retries

- ["Reused" is said only on proof](calls/argument-forms.md), replaced by [A receipt keeps its argument](calls/kept-arguments.md)
- [Why a retry's check does not look into an own collection's fields](calls/fields-of-own-collections.md)
- [What callers do with their threads](calls/callers-threads.md)
- [Why waiting callbacks get no thread each](calls/waiting-callbacks.md)
- [The member sends each shard its part (not released)](calls/direct-commit.md)
- [The member's engine, rebuilt](calls/engine.md)
- [Reading a key while a transaction commits on it](calls/loan-promises.md)
- [Transfers among several busy keys](calls/market.md)
- [A caller's name is checked inside its commit](calls/names-in-the-commit.md)
- [An update under an id says what it does](calls/named-updates.md)
- [The exception retries its own write](calls/retry-from-the-exception.md)
- [Outcomes: never telling a caller what is not so](calls/outcomes.md)
- [Receipts: where a write's outcome is kept](calls/receipts.md)
- [Shared loans: two hot keys, and many keys at once](calls/shared-loans.md)
- [Transactions: lending, and the order of keys](calls/transactions.md)
- [One thread's writes keep their order](calls/write-order.md)
- [A write's waits have names](calls/named-states.md)
- [Lambdas on a hot key pass the value on](calls/lambda-relay.md)
- [The library batches by itself](calls/batches.md)
- [An owner with a backlog](calls/backlogs.md)
- [Unrelated writes share a commit](calls/pools.md)
- [The id of an unknown outcome carries its call](calls/ids-that-carry-their-call.md)
- [The last second of an id's retention](calls/last-second-of-retention.md)

## Leases, owners and the directory

- [What no rule on clocks can mend](ownership/clocks-that-cannot-tell.md)
- [The first touch of a key](ownership/first-touch.md)
- [A market's host takes every key](ownership/markets.md)
- [Forward or move](ownership/forward-or-move.md)
- [Leases, and what fences an old owner](ownership/lease-fencing.md)
- [Copies of keys that everyone reads](ownership/read-copies.md)
- [A suspension that the wall clock hides](ownership/two-clocks.md)
- [The directory](ownership/directory.md)
- [A directory that is full](ownership/full-directory.md)
- [Many owners at once, and a rolling restart](ownership/mass-takeover.md)
- [A dead owner's keys, without the directory](ownership/orphans.md)
- [Less work for a burst of orphans](ownership/orphan-burst.md)
- [Where a zone's recovery stands](ownership/zone-recovery.md)
- [A burst of orphans that outlasts ten seconds](ownership/long-bursts.md), with where the targets for a zone's loss stand
- [A lease of 2 s](ownership/lease-length.md)

## Overload

- [A gate that goes by a key's whole wait](overload/gate.md)
- [Priorities, and the first second of a flood](overload/priorities.md)
- [One rule for when calls are refused](overload/one-rule.md)
- [A new fleet that is short of CPU fails more calls than it did](overload/late-turns.md)
- [Work leaves a machine that is slow but alive](overload/slow-machines.md)
- [One account of what a member can reach](overload/reach.md)
- [Three stalls that stay](overload/stalls-that-stay.md)
- [Waiting must cost less than working](overload/closed-loop.md)
- [Where a cold fleet's calls fail](overload/cold-fleet-traced.md)
- [What a full machine wastes](overload/full-machine.md)
- [A fleet that starts cold at full rate](overload/cold-fleet.md)
- [Overload](overload/overload.md)
- [Why an overrun shard never recovered](bugs/overrun-shard.md)
- [Answers say how long they queued](overload/queue-times.md)
- [A fleet that is short of CPU](overload/starved-fleet.md)
- [A hot key that starved in a slow fleet](overload/starved-keys.md)

## The bundled store

- [Cold rows: what a key's first touch costs a shard](store/cold-rows.md)
- [Cold keys: only the leader reads](store/cold-heads.md)
- [Compactions, snapshots' checks and timers on a small disk](store/background-work.md)
- [Backups and moves of a large shard](store/backups-and-moves.md)
- [Moves that go on, and that make way](store/long-moves.md)
- [Large values in a feed](store/feed-differences.md)
- [Scans and deleted keys](store/deleted-keys.md)
- [A bulk load and the server's heap](store/heap-under-load.md)
- [What a commit costs a shard](store/commit-cost.md)
- [Commits that span shards](store/cross-shard-commit.md)
- [Keeping what expires apart from what lasts](store/expiring-records.md)
- [What a write with an id and history costs, and where it went](store/new-names.md)
- [The last tuning of a shard, and where its targets stand](store/last-tuning.md)
- [One keeper for each kind of attached record](store/kinds.md)
- [Patches: writing less to the store's disk](store/patches.md)
- [Changing the shape under load](store/reshaping.md)
- [Our code against RocksDB's and Netty's source](store/rocksdb-and-netty.md)
- [The store's engine](store/store-engine.md)
- [Commits that unrelated keys share](store/unshared-commits.md)
- [When a shard's disk falls behind](store/write-backlog.md)

## PostgreSQL

- [Recording every call to PostgreSQL](postgres/anchor.md)
- [Feeds and timers on PostgreSQL](postgres/feeds-and-timers-on-postgres.md)
- [Where a call through a gateway waits](postgres/gateway-batches.md)
- [Gaps that grow with the batch](postgres/gateway-gaps.md)
- [Sixteen busy members through a gateway](postgres/gateway-rate.md)
- [Gateways at size](postgres/gateways-at-size.md)
- [Store gateways](postgres/gateways.md)
- [Only one server answers for a cluster](postgres/one-database.md)
- [A cluster knows its own PostgreSQL database](postgres/own-database.md)
- [The store on PostgreSQL](postgres/postgres-store.md)
- [Losses on PostgreSQL that nobody can see](postgres/postgres-unseen-losses.md)
- [What a connection sets, and three assumptions of the deployment](postgres/connection-settings.md)
- [Gateways beside PostgreSQL alone, from 0.5.0 to 0.8.0](postgres/gateway-figures.md)

## Replication and recovery

- [Only an order begins a group](replication/beginning.md)
- [What servers get back after a repair](replication/facts-after-repairs.md)
- [Naming groups, and following `replace`](replication/following-replace.md)
- [Which coordinator is the cluster's](replication/generations.md)
- [Growing a group to six while it serves](replication/growing.md)
- [Reads with no quorum round](replication/leader-lease.md)
- [PostgreSQL under a long snapshot, and the age of a row](replication/long-snapshots.md)
- [A lost shard takes a few transfers' parts on healthy shards with it](replication/lost-home.md)
- [A group that has lost most of its disks](replication/lost-majority.md)
- [Spreading the leaders](replication/preferred-leaders.md)
- [The Raft library, and what had to be replaced in it](replication/raft-library.md)
- [What a round of replication costs](replication/raft-rounds.md)
- [Simulating lost disks](replication/recovery-simulation.md)
- [A replica that returns with an old or empty disk](replication/restart-rule.md)
- [Invariants in the servers](replication/server-invariants.md)
- [A shard and its own past](replication/shard-identity.md)
- [Bounding a shard's restart](replication/shard-restart.md)
- [Mistakes that went unnoticed](replication/silent-losses.md)
- [Six replicas, to survive a zone and a restart](replication/six-replicas.md)
- [Snapshots get a storage of their own](replication/snapshot-storage.md)
- [What `trust-disk` orders](replication/trust-disk.md)
- [A leader that one caller cannot reach](replication/unreachable-leader.md)
- [What a repair cannot see](replication/unseen-by-repairs.md)
- [The vote of a replica that is catching up](replication/votes-while-catching-up.md)
- [Members as witnesses of a group's log](replication/witnesses.md)

## Values

- [Refusing every change that is not known to be safe](values/forms.md)
- [Changes of meaning that have a plain fact](values/plain-facts.md)
- [Six stops in a deploy, and the codec's goals checked again](values/values-0.9.1.md)
- [A table records its kind of codec](values/kinds-of-codec.md)
- [A setter that moves a field runs last, and `@Retired` has one meaning](values/moved-fields.md)
- [Declared versions, and a sweep that keeps no progress](values/declared-versions.md)
- [A call's cost does not follow the number of tables](values/many-tables.md)
- [A new field stops only its own key](values/added-fields.md)
- [A check of meaning in each value (not released)](values/check-in-each-value.md)
- [Reading users' class files](values/class-files.md)
- [A second look at the codec](values/codec-second-look.md)
- [What a missing field and a stored constant mean](values/defaults.md)
- [No guess about copies, and a hold on new fields](values/held-fields.md)
- [Values that read back, in every build](values/json-codec.md)
- [Code on large values](values/large-values.md)
- [Arguments, results and events carry their own legend](values/legends.md)
- [What deploys and decoding still get wrong, and why](values/limits-of-deploys.md)
- [Objects that decoding has not made](values/shared-objects.md)
- [Reading back with the same behaviour](values/read-back.md)
- [A codec that stores state](values/stored-state.md)
- [The cluster keeps each table's fields](values/table-entries.md)
- [One rule for fields that a build does not know](values/unknown-fields.md)
- [One entry for each declared version](values/one-entry-for-each-version.md)

## History, feeds, timers and tools for operators

- [Which clock ends a key](features/expiry-clock.md)
- [Expiry](features/expiry.md)
- [Indexes: the store makes the entries](features/indexes.md)
- [Rank lives in a member's heap, on a mirror](features/ranking.md)
- [The feed: the members' half](features/feed.md)
- [Bounds on a feed's reads, and a cursor within a page](features/feed-bounds.md)
- [How a shard keeps feeds and timers](features/feeds-and-timers-in-the-shard.md)
- [Showing that a process cannot work](features/problems.md)
- [Timers that apply once](features/timers.md)
- [Watching a key](features/watches.md)
- [How a shard keeps history](features/history-in-the-shard.md)
- [History on PostgreSQL](features/history-on-postgres.md)
- [Each key's history: the members' half](features/key-history.md)
- [What a record says of sends and timers](features/restore-and-other-sides.md)
- [Scanning and importing](features/scan-and-import.md)
- [Fitting into someone else's service](features/adoption.md)
- [Serving other languages over HTTP](features/http.md)
- [Saying what went wrong](features/diagnosis.md)
- [Looking into a running cluster](features/inspection.md)
- [Latencies, outcomes, the dashboard and the alerts](features/metrics.md)
- [Every slow call says where its time went](features/slow-calls.md)
- [One fetch for many watches, and timers that pass a backlog](features/shared-watches.md)
- [Indexes that know their fields' types](features/typed-indexes.md)

## Connections and messages

- [Messages from their declarations](network/declared-messages.md)
- [Why a clean restart lost calls](network/deploys.md)
- [When names fail](network/host-names.md)
- [Letting the wire evolve](network/levels.md)
- [The cost of one message](network/message-cost.md)
- [Small network faults that stopped the main job](network/network-faults.md)
- [Refusing processes before 0.7.2](network/oldest-release.md), replaced by [One upgrade with a stop](network/upgrade-with-a-stop.md)
- [When members may store a new format](network/cluster-level.md)
- [What TLS did to a fleet of 400](network/tls-at-size.md)
- [Native TLS by default](network/native-tls.md)
- [The transport](network/transport.md)

## Speed

- [1,000 members, 20 million keys and 2 million calls a second](speed/thousand-members.md)
- [A large fleet paces its packets](speed/convoys.md)
- [Where the time goes at full size](speed/where-time-goes.md)
- [The baseline](speed/baseline.md)
- [What the JIT costs a cold member](speed/compilation.md)
- [What the survivors of a lost zone compile](speed/survivors-compilers.md)
- [What limits one hot key](speed/hot-keys.md)
- [Idle keys and the garbage collector](speed/idle-keys.md)
- [Where the CPU goes, and the JVM's options](speed/jvm.md)
- [The peers, and what was tried to make them faster](speed/peers.md)
- [What keeps reads over 2 ms](speed/read-tail.md)
- [A new JVM's first second](speed/rehearsal.md)
- [Hundreds of members on separate machines](speed/scale-out.md)
- [A short common path](speed/short-path.md)
- [One member's own writes](speed/one-member.md)
- [What an ordinary call costs a member](speed/ordinary-call.md)
- [Fewer wake-ups](speed/wake-ups.md)

## How the project is tested

- [Checking a history that fits on no host](testing/split-check.md)
- [A round trip on one machine, and the baseline of 0.12.0](testing/added-round-trip.md)
- [Checking the API, other libraries' versions and the manifests](testing/compatibility.md)
- [Trying to shrink the core](testing/core-size.md)
- [Checking every operation of a run](testing/history-checker.md)
- [Measuring a fleet from the cores that it runs on](testing/lab-measurement.md)
- [Running the checks side by side](testing/parallel-ci.md)
- [The seeded simulation](testing/simulation.md)
- [How the simulation's checker missed an order](bugs/search-missed-an-order.md)
- [A resumed move brought erased timers back](bugs/resumed-move-revives-timers.md)
- [Scenarios on other seeds](testing/scenario-seeds.md)
- [Four open questions about tests, before 0.12.0](testing/debts-0.12.0.md)

## Checks and figures of releases

- [Every fix up to 0.11.1](releases/fixes-to-0.11.1.md)
- [Checks on the way to 0.9.0](releases/checks-0.9.0.md)
- [What was built after 0.9.0's candidate, and held back](releases/held-back.md)
- [What the fixes of 0.7.0 to 0.7.2 cost](releases/cost-of-0.7.0.md)
- [The figures of 0.3.0](releases/figures-0.3.0.md)
- [Why an audit that starts on 0.4.0 reports violations](releases/audit-from-0.4.0.md)
- [What the checks of 0.8.0 found](releases/independent-check-0.8.0.md)
- [The independent check](releases/independent-check.md)
- [A second reading of the tests that 0.8.0 changed](releases/second-reading-0.8.0.md)
- [A second reading of the tests that 0.9.0 changed](releases/second-reading-0.9.0.md)
- [What the testers found in 0.9.0](releases/testers-0.9.0.md)
- [The manual's steps, older data and fault programs, on 0.9.0](releases/release-check-0.9.0.md)
- [A test of 0.9.0's late fixes](releases/late-fixes-0.9.0.md)
- [The last sweep of seeds for 0.9.0](bugs/seeds-of-0.9.0.md)
- [The last check of 0.9.0](releases/final-check-0.9.0.md)
- [The requirements on identity and zones, checked](releases/requirements-37-39.md)
- [A second reading of the tests that 0.9.1 changed](releases/second-reading-0.9.1.md)
- [A second reading of the tests that 0.11.0 changed](releases/second-reading-0.11.0.md)
- [Mistakes that were planted to try the tests](releases/planted-mistakes.md)
- [Trying to break the five rules of identity](releases/identity-test-0.9.1.md)
- [Is 0.9.1 slower than 0.9.0?](releases/figures-0.9.1.md)
- [The last check of 0.9.1](releases/final-check-0.9.1.md)
- [Verdicts on the suspects of 0.9.1](releases/verdicts.md)
- [What the tests of 0.10.0 found](releases/testers-0.10.0.md)
- [What 0.10.0's fixes cost](releases/figures-0.10.0.md)
- [What 0.11.0's fixes cost](releases/figures-0.11.0.md)
- [What 0.11.1's fixes cost](releases/figures-0.11.1.md)
- [0.12.0 midway, beside the baseline](releases/figures-0.12.0-midway.md)
- [0.12.0 late: `tidewater` at two million, and `market`](releases/figures-0.12.0-late.md)
- [The figures of 0.12.0](releases/figures-0.12.0.md)
- [The figures that the manual gave before 0.12.0's were measured](releases/figures-from-the-manual.md)
- [The last check of 0.11.1](releases/testers-0.11.1.md)
- [The last check of 0.12.0: records of clients' requests](releases/check-0.12.0.md)
- [Testing 0.12.0's heads, scans, backups and moves](releases/testers-0.12.0-store.md)
- [What a test of 0.12.0's values, API and upgrade found](releases/testers-0.12.0-values.md)
- [What a test of 0.12.0's store found](releases/testers-0.12.0-store.md)
- [Testing the takeovers of 0.12.0](releases/testers-0.12.0-takeovers.md)
- [What a test of 0.12.0's calls found](releases/testers-0.12.0-calls.md)
- [What a test of 0.12.0's moves, hand-overs, lease and TLS found](releases/testers-0.12.0-servers.md)
- [Testing 0.12.0's batches, fresh ids and priorities](releases/testers-0.12.0-batches.md)
- [Testing 0.12.0's pools, series with loans and request ids](releases/testers-0.12.0-pools.md)
- [What a test of 0.12.0's HTTP module found](releases/testers-0.12.0-http.md)
- [What a test of 0.12.0's migrations found](releases/testers-0.12.0-migrations.md)
- [What a test of 0.12.0's indexes, mirrors and rankings found](releases/testers-0.12.0-indexes.md)
- [Testing 0.12.0's last features, the filters of receipts and the shorter check](releases/testers-0.12.0-features.md)
- [What a test of 0.12.0's pacing, mass silence and drills found](releases/testers-0.12.0-leases.md)
- [Following 0.12.0's manual as a newcomer](releases/testers-0.12.0-manual.md)
- [The last test of 0.12.0's upgrade, stored data and first steps](releases/testers-0.12.0-release.md)
- [Fresh seeds of the simulation on 0.12.0](releases/seeds-0.12.0.md)
- [The first tests of 0.13.0](releases/testers-0.13.0-first.md)
- [Where the bugs of 0.12.0 stand](releases/bugs-0.13.0.md)
