# Every fix up to 0.11.1

This is the changelog as it stood at 0.11.1, with each fix and its cost. The [changelog](../../CHANGELOG.md) now keeps only the changed behaviour and the steps that an upgrade still needs.

## 0.11.1

This release only fixes bugs, and needs no migration. Follow [Upgrading](../../docs/upgrading.md). **The steps of a rollback have changed.** [Known issues](../../docs/known-issues.md) remain, and three are new:
a rebuild amid `add-shard` can end members, fast clocks can stop writes after a restore of PostgreSQL, and a table that a new build opened first can stop the old one in one more case. Members take [about a tenth more CPU](figures-0.11.1.md) than on 0.9.1 in `tidewater`.

### Request ids

- A store whose clock is ahead of its callers', or has just stepped, no longer drops receipts early, which let a used name run again. Receipts can stay for up to one more retention after a step, after a start with no write, or while all ids are old. On PostgreSQL this holds once every process that connects is upgraded.
- After a restore of PostgreSQL, a retry no longer runs again at a member that borrows its key from an owner with a fast clock. For one retention after such a restore, writes under callers' names take a look-up in the store.
- After a restore of PostgreSQL, a lost request whose id was dated ahead is answered "unknown", and does not run again. This holds once every gateway and direct member is upgraded. A commit with an id that is over 0.5 s ahead can wait for the coordinator first, which nearly tripled the p99 of 48 direct members whose database's clock was 2 s behind. After a restore [new ids near such a date are refused](../../docs/postgres-recovery.md#backup-and-restore).
- A call with your id no longer takes seconds if many `transient` fields lead to one large object of the JDK.

### Values and deploys

- An old build no longer copies an event, a result or an argument without a retired field into a table that it opens later, and that still uses the field. Its writes of that class stop until the field is retired there too.
- The [steps of a rollback](../../docs/schemas.md#roll-back) are corrected: retire the field also in tables where it is still held. Otherwise their services stop writing once they read an earlier event.
- After a rollback, an old instance that reads an event with the retired field before it opens its table no longer refuses its writes.
- A serializer whose code reaches circular classes of the JDK, such as `Method`, no longer overflows the stack. Your own classes behind it are compared as usual, and no entry changes. Upgrade all of a table's members before you deploy such code.
- A Kotlin value class with a public property can be stored where it is boxed, as in `List<Id>`. Earlier releases cannot read such a value, so upgrade all of its readers before you write one.

### Repairs and servers

- Three of six replicas that are back on disks from before `grow` no longer serve older data. The cost: if all of three servers restart at once with the edited file before the growth is made, they wait for one new server.
- A member that was paused through `add-shard` and that shard's `trust-disk` ends itself, once the coordinators are upgraded too. Each renewal has one more small message. A member that has missed an `add-shard` reads from that shard only after it has joined again, and needs a restart if the coordinator was rebuilt meanwhile.
- After `trust-disk` on an old disk, a retirement comes back from the entry's copies. In a cluster that has ever had `trust-disk` or a rebuild, a build that changes an entry waits while a copy's shard is down.
- `restore` fails if a shard is given `trust-disk` while it runs. It reported success, though rows were missing.
- A new or emptied shard whose servers run different releases serves when one of this release leads it. A group now rises to the level that all of its replicas have, and from then on refuses a release below that.
- Coordinators that are rebuilt amid a rolling upgrade admit members. If a group waits for the old server of an unfinished `replace`, `status` and the logs name that server, and no longer report lost data.
- A change of the directory's partitions no longer hangs if a move is opened while its server's replica of the leases is still starting.
- A restore of a key keeps to its timeout also when it reads a table's entry or ends a field's hold.

### Timers, feeds and calls

- Timers no longer stop for good in a small fleet after a restart or an election, when 16 or more kinds are due that no member can yet run.
- No call of a handler begins after `missed` if its parts have gone to others meanwhile. If a part is asked for or the subscription closes during `missed`, that gap is told again.
- One key's backlog of events no longer keeps a subscription's other parts waiting, unless it follows a gap.
- After an election, calls on keys that a dead shard has locked no longer keep a member's other calls from the healthy shard at once. A stream of them [still can](../../docs/known-issues.md).
- Under `ALWAYS_MOVE`, two members' updates with request ids no longer pass their key back and forth until they time out.

## 0.11.0

This release only fixes bugs, and needs no migration. Follow [Upgrading](../../docs/upgrading.md): **callers must catch the new `UnverifiedRetryException`, a handler's call of over 30 s can be repeated while it runs,
and a group cannot go back once all of its servers have run it.** [Known issues](../../docs/known-issues.md) remain.

### Request ids

- A receipt keeps its call, with an argument of JSON, Protocol Buffers or your own codec of up to 1 KiB, and the retry's build compares the two. Another request no longer passes for a retry by an added or `transient` field, a time to live or a key's `hashCode`. Receipts and owners of earlier releases keep some of those gaps.
- The new `UnverifiedRetryException` says that the id's first request took effect, and that this call did not run and may not be the same. Such a call could hear that it had succeeded. If the first was refused or failed, it throws `UpdateFailedException`.
- A retry gets its result with a map in an `Any`, with an encrypted argument, or on a newer JDK. One at an old instance, or after its argument has grown or a setting has changed it, hears "unverified".
- Messages about stuck functions no longer show the library's id, under which a call could run again.
- A write under the library's id from a feed's item or a record runs on that transaction's other keys. It could return the transaction's result and be lost, and still can at a caller or an owner of an earlier release. A codec's failure does not use that id up.

### Values and deploys

- `table(...)` refuses a change to or from a Kotlin unsigned type or `Duration`, a moved ordinal behind a creator, another calendar in a held format, a changed `JsonNode` setting, a changed number beside a cipher, a reordered default list, and Protocol Buffers types that read each other's bytes otherwise, such as `int64` and `sint64`.
- A message's defaults, its packed lists and the types in an `Any` are compared with earlier builds.
- A timer, result or event is refused after a change from `int64` to `sint64`, between `String` and `byte[]`, from `List` to `HashSet`, or from a Java class to a Kotlin value class. So is a timer or a result whose class was renamed along with a change of form, or whose subtype's id has gone to another class. They read in the new sense.
- An old build no longer drops a boxed 0 or false that a new one has set in an argument, a result or an event. The census of a returned field counts members that arrive meanwhile.
- Decoding fills no constant that a factory picks by identity. A Kotlin `object` with other stored `var`s reads as a copy.
- These are no longer refused, with [a few exceptions](../../docs/known-issues.md): a default that differs between processes, a format with `parseDefaulting`, a set whose elements have gained a field, and a number that a getter formatted in another locale.
- A stale `compareAndSet` fails beside a cipher, but for one rare case, and if a stored `transient` field of an `ArrayList`'s or a `HashMap`'s subclass has changed. One of an equal value succeeds after an added map, and with a `transient` cache under your own codec.
- Spelt-out defaults and retired places strand no timer. Legends no longer cost history an argument or a text event its end, stop a member, or make a commit outgrow a message.
- `schema --retire --save` also saves timers' fields. A run that finds no key has looked after the hold.
- Timers and events are read after the rollback of a constant's declared rename, and by a process whose converter has a setting that changes nothing.
- `put`, `import` and `restore-key` refuse a value that no running build can decode.
- A large set whose items refer to their holder, and an immutable catalogue whose items share parts, no longer hang a call, with or without an id.

### Restores and repairs

- A member that was paused or cut off through `trust-disk` ends itself when it hears of the repair, and must be restarted. It read its lost writes as absent.
- After `trust-disk`, a shard that may lack settings of history or feeds serves nothing, and `status` says what to run. A setting is acknowledged only once the coordinator has a copy. Writes could go unrecorded.
- An import's marks have copies, so its rerun after `trust-disk` overwrites nothing while one is left. It exits with 3 if it sees the loss. It does not bring lost keys back; a new `--name` with `--if-absent` does.
- A table's entry has copies on one shard too, and a later copy mends an entry from an old disk before a build changes it. `put` and `import` go by the copies if the entry is lost.
- After `trust-disk`, one wrong clock no longer cuts later history, or lets `erase` leave arguments.
- Another key's purge no longer refuses a key's restore. A restore's steps share one timeout, but for the pages that it reads for other sides and the check of the table's entry.
- A restarted gateway tells `begin` from its database that the cluster has run. A retired coordinator's partition cannot open a move.
- A stopped `backup` or `export` leaves no partial file. `import` reports its progress until the end. A nameless one no longer ends a named one that 0.9.1 left unfinished.
- A coordinator that is cut off from its group no longer keeps members from a removed shard's keys.

### Feeds, timers and members that are cut off

- Keys, a feed's parts and timers leave a member that is cut off from the store. Its `prefer` takes no key meanwhile, no runner waits for it, and a timer that waited for its key is tried again at once. Timers also leave one that is cut off from other members, or whose clock is furthest behind.
- A hung handler's parts pass to another subscription, and it is interrupted if further parts wait. `problems()` names the hang and the cuts, those from other members only once timers are in use.
- A handler no longer gets an erased key's items that were read ahead over a second before.
- A function that has hung eight times at a member is tried again after 30 s, and after twice as long for each further hang. It needed a restart.
- A connection attempt that a full heap has lost is made again after 3 s, where it took 13.
- A member's consumers take turns at each shard, and use late pages. Catching up no longer stops them, or fails the member's writes.
- A handler's failure repeats only that call's items, and a clean close none, also on a busy key. No further call of a batch begins without a lease.
- A shard that had filed nothing raises no false `missed()` after a move or a restore.
- `forEach`, `changes` and `events` show a write only once a `get` does. An erased key's timers no longer go before its value.
- Only a cluster's first `emit` needs every shard, and the first after this upgrade or a rebuild. Each lease's first did.
- Expired values no longer make a transaction's commit outgrow a message.
- Calls on a locked key no longer make a member take its healthy shard for dead. A dead shard no longer locks a market that has none of its keys.
- Far fewer writes on healthy shards fail in the first seconds of another's outage. For that, more transactions with the silent shard fail after 2 s, if later writes of their threads wait for them.

### Servers

- `/ready` is 503 while a write of the log or the vote takes over 2 s, and for 5 s after. A leader exits after 10 s in one such write, if its followers commit, and hands over after 10 s in a read or a write of its database. SIGTERM ends a server or a gateway within 20 s.
- A new replica's margin for catching up ignores earlier terms.
- A shard that a wrong clock has stopped serves again once all of its servers are upgraded, or after a restore. If an earlier release had purged a deleted key of it, it stays stopped.
- After the upgrade, each shard's replicas read all their rows once and compare them. One that differs from a majority exits.
- `deploy/roll` evicts an unready server only after about 30 s.
- No TLS session is resumed, so a context of your own checks every connection.
- `replace` also waits for the other new replicas of a growth that it finishes. A cluster file's new `.lock` gets the file's owner and mode.

### PostgreSQL

- A clock that has been ahead no longer stops a feed's clean-up, and a step of the clocks by over 15 s drops no history or feed early. An outage keeps them longer by its length.
- A backup from a machine whose clock was ahead is served once `after_restore()` is called again. The first try is still refused.
- A copy of the database no longer has the grant of `adopt`. A rebuilt coordinator waits out the leases that ran at the adoption, which takes 3.6 s more.
- A slow primary is found beside two deposed ones. A member from before 0.9.0 that joins a rebuilt coordinator makes way for the timers.

### Overload

- A shard whose answers came too late for their callers never recovered. Members now send it few requests and probes until it has caught up. Commits no longer wait behind a flood of reads.
- Callbacks that wait for a combination of calls no longer hang, unless stages are derived from those calls. A sweeper that is behind goes as fast as the queues allow.
- On PostgreSQL, a commit that needs over 4.5 s lands, thousands of topics stall no write once every gateway and direct member is upgraded, and a long erasure holds up no other write. Cold reads on a full link fail fewer writes.

### Costs

The time that these take has not been measured one by one. [Together](figures-0.11.0.md) they do not show in the lab's `market` and `trades`. A call whose JSON argument and result have defaults takes about 40 µs more than on 0.9.1, of which 30 came with 0.10.0.

| Where | Cost |
|---|---|
| A write under a caller's id | On each key, 27 more bytes of receipt, or 35 to 50 and an argument of up to 1 KiB. Two SHA-256 digests, one more decoding, and with your own codec one or two more walks over the argument. The library's ids cost no more |
| Arguments, results and events | Those with boxed numbers, flags, bytes or sets are parsed for their legends. Events and timers that leave fields out are encoded once more. Legends with defaults or forms compare one more fact for each field, and each has 25 more bytes. With a serializer of yours, the writer decodes twice more and encodes once more. A message has up to 4 more bytes for each field, and one more pass at its writer and two at each reader |
| Transactions on busy keys | On several shards, those with no key in common share a commit only if each needs every shard, so a market makes more commits |
| Forwards and direct reads | Two look-ups of the key's shard, and one. Commits, claims and look-ups of receipts each check whether their shard is late |
| Consumers | A member has up to 16 polls and 4 pages of backlog out at a shard, where each subscription had 16, so lag may rise. Pages that have waited for a second are read again, so a slow handler waits about 0.1 s more for each call, reads its backlog two to three times, and waits while the store is down, or up to 10 s when one shard goes silent. An idle shared consumer writes once or twice a second. `forEach` takes about 50 ms longer, at worst for each MiB |
| Feeds and history | A look-up for each filed entry, and with events one more message for each renewal. On PostgreSQL, a commit with records or entries reads one more row. A changed setting takes a round of the lease group, and an unchanged one two more rounds of each shard |
| Timers | A member that stands by makes about three calls a second. A run for another member sets one more timer in the heap |
| `erase` | Reads of the key wait for its commit |
| Opening a Protocol Buffers table | One read, which waits a timeout while its shard is down |
| Opening a table with a changed class | Two more reads. Its first writes wait a timeout while a copy's shard is down |
| Every call | A few comparisons for each reply, a look-up if it is a shard's, and a volatile write for each stage of a future. On PostgreSQL, batches of reads shrink while large answers are slow |
| Commands | An import's transaction has three marks, where it had one. On a table with no entry, `put`, `import` and a restore read two more keys, and fail while their shards are down. `schema --retire --save` lists all timers twice, and may scan twice. `put`, `import` and `restore-key` ask every member once, and wait up to 5 s for a silent one. One member decodes all that is imported |
| Overload | If a server falls silent while it is working off a queue of a second or more, its successor is found up to 4 s later. If one connection to PostgreSQL is lost without a word while the server runs on, an erasure is sent again after 20 s, and a statement that had been too slow after up to 80 s. During such a statement, a process that has no answer for 5 s opens one more connection for a moment. A mass expiry takes more CPU at once |

## 0.10.0

This release only fixes bugs, and needs no migration. Follow [Upgrading](../../docs/upgrading.md): **several silent losses are now refusals, `keepFor` no longer shortens a time,
and a group cannot go back once all of its servers have run it.** [Known issues](../../docs/known-issues.md) remain.

### Values and deploys

- Decoding no longer writes into a constant that a factory or a builder returns, a Kotlin `object`, or a static default. One player could get another's gems. Such a factory, or the constructor of a class with a getter-only collection, now runs twice for each object.
- A stale `compareAndSet` no longer succeeds beside a `transient` helper that differs at each decoding.
- A mapper that sorts maps can no longer reorder a `LinkedHashMap` inside a list, or one that is the whole value.
- A field that comes back after `@Retired` is held like a new one. An old build could drop it.
- An old consumer no longer stores an object without a field that it missed in an event.
- A canary's unset field no longer strands a timer or stops an old build's writes, even if 0.9.1 stored it. Nor does a look at history or changes after a rollback.
- No argument, event, timer, result, `put`, `import` or restore of a key can set a held field. `put`, `import` and restores refuse a value of the wrong type, once a build on 0.10.0 has opened the table. That took one import's dry run from 9 s to 15 s.
- JSON arguments, results and events spell out their defaults and carry a [legend](../../docs/schemas.md) of 41 bytes or more. They read as written after a changed default, and fail loudly after a changed ordinal or format. **A call whose argument and result have defaults took [about 30 µs more](figures-0.10.0.md),** and plain records no longer. That was measured before they began to spell out their defaults.
- `schema --retire` gets past a key that is always busy. With several shards, a table's entry has two copies, and outlives the loss of its shard. A table's very first opening needs their shards too.

### Restores and repairs

- After `trust-disk`, a shard serves only once it has the settings of history, changes and topics again, which takes up to a second. New writes could reach neither history nor consumers. An interrupted `trust-disk` can be run again.
- Versions and `order()` no longer repeat or go back after `trust-disk`, a chain of restores, or a restore of PostgreSQL. They jump to the time in microseconds. On PostgreSQL that rewrites each row once.
- Restored timers run, and a new or rebuilt coordinator of the bundled store turns away members from before 0.9.0. A lost shard no longer cuts other keys' histories. Metrics show overdue timers after a repair.
- A PostgreSQL restore that has left later timers beside an old dump is refused. One that lacks its last indexes and triggers gets them.
- A copy of all listed tables no longer moves the target's consumers, or replaces its tables' entries.
- A finished import never writes a line that it had left out.
- `restore-key` and `History.restore` undo no send or timer unasked. That could duplicate gold.
- An old instance's `keepFor` no longer drops history.
- The manual's repair of a key no longer rounds 64-bit numbers.

### Requests, history and feeds

- `outcomeOf` no longer denies a write whose id came from history or a feed, and a call under that id on its own key throws `IllegalArgumentException`. It could run again.
- While PostgreSQL lacks its index of names, a used name cannot run again. Writes that must look one up wait until it is built.
- An id that is too old no longer gets the outcome of a later request with its name. An applied `cancel` is no longer called refused, and `Timers.cancel` takes a request id.
- A failure of `encode` uses up no id. A retry gets no erased result. A refusal keeps its whole reason.
- A sent command's effect never shows before its sender's write. Reads of a key now wait for a commit that changes its timers.
- A consumer hears `missed()` after the items that precede the gap, goes on after any `Throwable`, and repeats nothing after a clean close. A close may wait up to 5 s for each save of its cursors.
- A `send` to a feed's name fails its sender.
- Keys with slashes share no event id. No result hides its write from history. `history().at` commits an expiry that it shows.
- The example's billing relay no longer takes a redirect for success. If you copied it, copy the fix.

### Security and commands

- An expired certificate in `ca.crt` admits nobody, and nor does an authority that is commented out. A resumed TLS session ends with its certificate.
- Logs escape players' text. `erase` says what it did to a purged key, and `restore-key` to one that was due.
- A value that starts with `-h` is no request for help. `begin` refuses if a gateway has seen the cluster run. Edits keep the cluster file's owner, group, mode and access control list. A command listens where members can reach it.

### Servers

- A server whose compaction finds the disk full exits. It went on leading while every write failed.
- A leader whose disk hangs hands over, and `status` names a follower that stays behind. An election finishes although a voter's disk is slow.
- `grow` and `replace` take a new server only once it has caught up, so they stop no write, and end later.
- One replica's wrong clock no longer stops its shard. **A shard that a clock has already stopped stays stopped.**
- `erase` of a key with very many timers no longer stops its shard. They are deleted in the background, and a move of that key waits for that.
- A quiet shard with a short retention no longer slows down. Added partitions elect a leader during a `replace`.

## 0.9.1

This release fixes wrong answers and outages, and needs no migration. Follow [Upgrading](../../docs/upgrading.md): **builds in which a `@JsonValue` class's creator differs
now need `schema --accept`,** unless it is a record or a final class with one field. [Known issues](../../docs/known-issues.md) remain.

### Wrong answers

- Another argument under a used id could get the first result, for some pairs of arguments about once in a million, although their checksums differed. That ends once the key's owner is upgraded.
- `table(...)` refuses a changed creator of a class whose `@JsonValue` is a field, a held date format with other rules for weeks, and another order of classes that are stored by their places.
- A consumer no longer gets a false `missed()` when keys move to or from a shard in use that has never had an event.

### Changing a class

- A new field's default may be an immutable object in a `static final` field.
- After a read in part, a procedure may change its build's own fields that have the missed field's name, once its caller and the member that runs it are upgraded.
- Old builds read a new unset field in a list whose `@JsonFormat` stores arrays, and get a result whose new hash set or map is unset.
- `@Retired` drops the last fields of a class that is stored as an array. No other field may then take their places.
- `schema --retire` takes a field inside a `Map.Entry`, once a build on 0.9.1 has opened the table.

### Load

- A fleet that starts cold on a full machine fails about a third as many calls as with 0.7.2. Members probe and resend no faster than a starved server answers, and servers run with two compiler threads.
- While the directory's answers take 80 ms or more, a member sends it requests together, up to 320 ms apart. A large fleet's start could fill the coordinators' network links for good.
- A member whose own TLS handshakes queue no longer takes that for a cut link.
- A low `maxInFlight` no longer fails contended transfers on a slow store.
- A burst from one member no longer takes a key from its market, and a busy market no longer leaves a slow owner. Under `ALWAYS_MOVE`, busy keys that transactions use together gather at one owner.
- Once a shard has been silent for 2 s, an unsent transaction that needs it ends as not applied if it holds up its thread's next write to another shard's key.

### Other outages

- A request to borrow a key is made again after a second without an answer.
- The retry of a `put` whose owner stalled no longer fails for good.
- A member whose heap has been full no longer stays cut off from the coordinator for good.
- A consumer's own calls no longer count against `maxInFlight`, nor show in `CallListener` or the counts of failed calls.
- A timer that sends to a shard that is down is tried again later, without holding its key. Members with no commands report overdue timers in `timers.late.millis`. `erase` no longer makes its shard wait for polls of timers.
- A frozen host in a PostgreSQL URL delays a new connection by 250 ms, in place of 5 s.
- Coordinators that return to earlier folders no longer wait for ever to add a shard that has since been removed.
- The outgoing server of a stuck `replace` starts with the edited cluster file at any stage, once its group runs 0.9.1.

## 0.9.0

This release adds each key's history, feeds and timers, grows groups to six, and has one flow control. Follow [Upgrading](../../docs/upgrading.md): **PostgreSQL's standby must be listed,
and a new field can be set only once the old build has left.** [Known issues](../../docs/known-issues.md) remain.

### Added

- [History](../../docs/history.md), on both stores: `Table.history()`, and the commands `keep-history`, `history` and `restore-key`. `erase` reaches it.
- [Feeds](../../docs/feed.md), on both stores: `Cell.emit`, `Topic`, `Leasehold.events`, `Table.changes()`, the meters `feed.*`, and the commands `keep-changes`, `changes`, `events` and `consumers`.
- [Timers](../../docs/timers.md), on both stores: `Cell.schedule`, `cancel`, `send`, `key`, `table` and `now`, `Leasehold.timers()`, the command `timers`, the meters `timers.*` and the alert `LeaseholdTimersFailing`. The test kit has `advanceToNextTimer` and `awaitTimers`, and PostgreSQL the view `leasehold.timers`.
- `Store` has optional calls for feeds and timers, and `StoreContract` has cases for them.
- `RefusedException` may have a `code()`, which `leasehold request` shows. `OutcomeUnknownException.isTooOld()`.
- [`grow`](../../docs/servers.md#zones) takes the coordinator or a shard from three or five servers to six while it serves. The manifests run six in three zones, and the archive has a systemd unit.
- `Leasehold.problems()`. `status` shows detours, stalled stores and members that are not live.
- An added JSON field is [held](../../docs/schemas.md#add-a-field) while a running member lacks it. `schema --allow` ends that.
- `PostgresStore.from(primary, standby)`. A look-up by key in `leasehold.entries` uses an index.
- The lab and the simulation have zones, markets, `--history`, `--feed` and `--timers`. `lab timers` measures timers, and `lab merge --among` splits the check among hosts. `lab host` has `--ramp`, `--faults kill-zone` and `--floor`.

### Changed

- A table's entry records each field's [form](../../docs/schemas.md#formats-and-your-own-code): its annotations, date format and zone, and a digest of your converting code and of the settings that it holds. `table(...)` refuses a change that is not known to be safe, and `schema --accept` admits one that keeps the meaning.
- Transactions on keys of one owner share commits, with no loans, and keys that keep meeting gather at one owner. A thread's transfers do not wait for each other if they go to one owner. `Stats.loans` no longer counts a member's own keys as a rule.
- If a deploy has changed an argument's class, and a call under a used id can be shown neither to be the same nor to differ, it gets `AlreadyAppliedException`. It does not run.
- The example's auction closes by itself and sends what it owes. An offer needs `seconds`, and `/closed` and `/collections` are gone. Its stored `Auction` has changed, so try it on a new cluster. `BillingRelay` shows a consumer.

### Fixed

**Lost data and wrong answers**

- An old build could store a copy of an object that it had read in part, or have a new build remove the original. Such a process now writes that class only through registered procedures: until `schema --retire` with JSON, and until it ends with other codecs.
- With Protocol Buffers, an old build's argument could replace a message that had new fields.
- PostgreSQL's synchronous standby is always asked, whatever is declared.
- `table(...)` refuses a build that gives a stored ordinal, code or alias another meaning. A changed default is found in the class file, also behind a holder's copy, a wrapper or an interface.
- A changed date pattern or time zone went unnoticed, as did a default or an ordinal behind a serializer or a getter, and a default that cannot be written as JSON.
- New code could change what a missing field stood for in a list that has a format.
- After a chain of renames, a field could read as its default or as another field. The read now fails and names the alias to add, or `table(...)` refuses the build. It also refuses a subtype that takes another's id.
- A caller on 0.7.2 or 0.8.0 could have a new member overwrite or remove a field that it had not seen.
- A true retry was called reused after a deploy had changed its argument's class, its codec's code or the JDK, or with a set that is shown as a list. A receipt now records the form of its arguments. Two subtypes of an argument could pass for one request.
- `schema --retire` could leave a set with equal elements, which no build reads. It now skips such keys; `--in-lists` says that no set holds the field.
- `put` and `import` refuse, for a JSON table, bytes that are not JSON, unknown constants, and fields of the wrong kind.
- A member that was admitted before it had heard the coordinator's time went by its own clock, and could end keys early.
- `trust-disk` notices members that wait for a lease. No member joins a retired coordinator, and no rebuilt partition takes its map.

**Outages**

- Servers and owners say how long each answer has queued, and [members go by that](../../docs/guide.md#overload) in place of estimates. Each owner has its own window. Results that grow stay under the memory cap, and functions that block for over 100 ms no longer add up.
- A new check in a constructor is not taken for a changed default. Fields inside wrappers and arrays, and those of objects in formatted lists, are added and retired like others.
- A transaction whose request for a key was lost goes on once a later one in its process gets that key. On a slow store, an owner's first transfers with another table no longer time out.
- A few busy keys with callers' ids could collapse into timeouts. A retry made its thread's later writes be sent again, and a sound shard could be taken for stuck.
- Split votes after a leader's loss; elections that large entries caused; a false "not live" after a slow warm-up.
- A first `cluster up` of this release that was interrupted, an interrupted `add-shard`, and coordinators that were rebuilt with slow clocks, start again.
- A member whose clock is far behind can write, unless it dates ids of its own by that clock. An owner that has lost the store gives a key up to a caller with a short timeout.
- Gateways stay at 32 server processes while the standby is away.
- `finish_upgrade()` no longer fails in the last instant of an index's build.

## 0.8.0

This release replaces the guesses about users' classes, empty disks and copies of PostgreSQL with rules. Follow [Upgrading](../../docs/upgrading.md):
the order matters, processes older than 0.7.2 are refused, and some classes need a line changed. [Known issues](../../docs/known-issues.md) remain.

### Added

- [A field is added in one deploy](../../docs/schemas.md), and rolled back. The cluster knows each JSON table's fields, and refuses an incompatible build at `table(...)`.
- `leasehold schema`, `@Stored`, and `Leasehold.unwritable()` with its metric and alert. `put` and `import` refuse a field that no build has.
- [Groups of six, and zones](../../docs/servers.md#zones). `init` and `status` say what a layout survives.
- The command [`begin`](../../docs/servers.md#the-ticket), and `leasehold.adopt` on PostgreSQL.
- Servers check [invariants](../../docs/internals/coordinator.md#invariants), and a replica that breaks one stops before it answers.
- `testing/check` runs all tests side by side, and `leasehold sim --recovery` simulates disks that come back old or empty.

### Fixed

**Lost data and wrong answers**

- The JSON codec stores state, so no getter, setter or constructor changes a value in silence. Stamps and deadlines read as written.
- A value reads after its cipher's key was rotated, unless the cipher has a fixed IV. `+00:00`, upper-case UUIDs and `PT60M` read.
- A retry is recognised after its argument gained a field with a default. `compareAndSet` matches behind a codec that wraps JSON.
- Only an order begins a group. Servers on empty folders wait, and a start on the wrong folders no longer disowns the true ones.
- `replace` and `trust-disk` go by the coordinator's registry, so an old cluster file drops no replica.
- The store grants the coordinator's generation, and a rebuilt coordinator fences every shard. Retired coordinators revive no owner.
- On PostgreSQL, a copy, a backup or a standby that lacks an answered call is refused, and only one server answers. A table that a crash has emptied is refused.
- The synchronous standby itself says that it has each call, so no other sender can acknowledge for it, and any form of `synchronous_standby_names` works. That does not hold if `standby_fsync` or `fsync` is declared.

**Outages**

- One value with an unknown field made every service refuse its class until it restarted.
- A function that never returns no longer stops its member, nor does a hung transaction keep others from its keys. A slow `update` no longer starves.
- While a shard is down, its new writes wait unsent, and other shards' calls go on. Members send far fewer pings in an outage.
- `getAll` gave up after a short pause of a shard, and lent keys could pass `maxMemoryBytes`.
- A caller that cannot reach a leader connects through a follower.
- No thread that serves waits for a log. Servers count dropped lines in `leasehold_log_dropped_lines_total`.
- The last good addresses are kept when names stop resolving, and a changed address is followed.
- A shard replays about 20 s of writes at most when it restarts. A stalled copy of a snapshot resumes.
- An election during a `replace` could never end if it needed the outgoing replica's vote.
- On PostgreSQL, a crash or a closed member no longer makes the database look like a copy, and a large `erase` holds up no other write.

### Costs

- **On PostgreSQL, no call to the store is answered while the coordinator has no quorum.** Each batch takes one more replicated round, and whatever holds up the standby's replay holds up calls.
- If the whole store is down, and the coordinators have all restarted or had no leader for 3 s, leases return only with the store.
- Coordinators that lose all their folders wait for `rebuild-coordinator`, which needs every shard. `replace`, `add-shard`, `trust-disk` and `restore` need the coordinator's leader.
- An old build is now refused [only what it read in part](../../docs/schemas.md#unknown-fields), so a copy that shares nothing with its original is stored without the newer field.
- During the upgrade, a new leader of the coordinator renews no lease while every shard is down.
- A member cannot write a JSON table until it has read that table's entry, which is a key on one shard.
- The library depends on ASM. The lab's `--tuned` members now keep their keys, so its figures do not compare with earlier ones.

## 0.7.2

This release mends more ways to lose data or answer wrongly, and several outages. [Known issues](../../docs/known-issues.md) remain.

### To upgrade

From 0.4.0 or later, go straight to 0.7.2, one process at a time. Take the steps of each release in between with this one: [0.7.1](#071), and [0.7.0](#070), which also says [what may have been harmed](#what-may-have-been-harmed).

| If | Then |
|---|---|
| PostgreSQL's `synchronous_standby_names` has a `*` | **First** name the standby instead, by its `application_name` in `pg_stat_replication`, and reload. Otherwise new processes wait, and log why. If nothing but standbys ever takes the log, you may declare `durable-without=standby_names`, which earlier releases reject |
| you take a base backup under the synchronous standby's name | Give it another. The store waits while it runs |
| a setter or a constructor stamps a stored field with the present, in milliseconds or finer | Take the time in your command. The write is now refused, since other processes could not read it |
| a time that is not stored is in a `@JsonUnwrapped` object, in a class whose creator demands its arguments, or behind a codec that wraps JSON. A private constant that looks like a time, such as 1,999,999,999, counts too | Store it, or make it static or `transient` |
| a class changes the elements of a set as it decodes them, and they have an encrypted field. A key that is named beside the ciphertext counts as a change, if it is rotated or each process has its own | **First** list the set in its holder's `@Retired`. Otherwise the value cannot be read |
| a `Date` has a `@JsonFormat` pattern, and your locale has a calendar of its own, as `th_TH` does | Name the locale that wrote the values |

Each move of keys asks the coordinator once more. With no synchronous standby, a failover of PostgreSQL waits for a process that is cut off from the coordinator, and needs `after_restore()` if that one was killed.
On PostgreSQL, members take up to 2 s longer to follow a rebuild on other addresses. Upgrade a server before you refill it: one of an earlier release hangs after 256 resets within one copy from a new leader.
While the coordinator is away, a key with no owner whose last write committed nothing cannot be written. A member may run a second side thread. Large reads have their own 4 to 16 MiB under way, and with several shards the keys of large transactions may take twice the memory.
A value that goes through Jackson's mapper and holds the present second is encoded and decoded twice.

### Fixed

**Lost data and wrong answers**

- After a rebuild of the coordinator, a late order of the old one could leave two shards serving one range of keys. If you rebuilt it during a change of shape, check the keys that were written then.
- `trust-disk` with an old cluster file dropped replicas that were only cut off, if every server had restarted with that file. Servers now save each group's last replicas.
- PostgreSQL: a base backup or an archiver of the log could acknowledge a write that the standby lacked. If you promoted a standby while one ran, check the last writes before that.
- PostgreSQL: a running process went over to a promoted copy while the original was in use, or to replaced coordinators that had come back empty.
- A member could write a key under an old epoch that it had never claimed, unseen by the key's new owner.
- An old build dropped a new field or constant from a set whose elements have an encrypted field, or from a `@Retired` list if another subtype had a field of that name.
- A value whose setter stamps the time in milliseconds was acknowledged, and then unreadable. More times that are not stored are refused. A `Date` read 543 years off in a Thai locale.
- A write on large values that was only slow could fail for good as "does not return". A true retry of an encrypted Protocol Buffers message was told that its id was reused.
- The example answered 406 after it had charged.

**Crashes, hangs and outages**

- Coordinators that are listed by IPv6 literals exited for good once they had a partition with no port of its own. A single coordinator that has such a partition needs `rebuild-coordinator`, even if it still runs.
- An owner that had lost the store kept its keys from transactions and updates under request ids, and from calls with short timeouts.
- A frozen or dead owner stopped a member's reads of large values, and a dead shard failed large transactions on healthy ones.
- Small writes under ids that were over a second old waited behind code on large values. A watch of a value over 64 KiB lagged by up to 2 s.
- Leases that members declined counted against the limit of 10,000. A shard of 0.7.0 held back coordinators that were rebuilt on new addresses.
- A `@Retired` list of objects could not be sorted as it was decoded, and an encrypted field could not be renamed.
- A short pause or a reset connection started a server's copy of a snapshot again. A write in the first second of a coordinator's outage made its member forget the key's owner.

## 0.7.1

This release mends more ways to lose data or answer wrongly, and many outages. [Known issues](../../docs/known-issues.md) remain.

### To upgrade

From 0.4.0, retry under a request id's exact time until every process is upgraded: to that release a rounded time makes another request.

| If | Then |
|---|---|
| servers cannot write beside their cluster file, as in a ConfigMap | Add `cluster.properties.started` with the lines that they log, and the coordinators' new line after a rebuild. To start a trial cluster afresh, run `init` again |
| you use the manifests of `deploy/` | Apply them again. They need Kubernetes 1.27, give a server's container 6 GiB, and let a drain evict unready pods |
| you rescue a group that has lost most of its hosts | Name them to `trust-disk` with `--gone` |
| empty coordinators start on mostly new addresses | Run `rebuild-coordinator` |
| a watch has two `forEach` listeners, of which the slower missed states | Open a watch for each. The second now throws `IllegalStateException` |
| PostgreSQL has a synchronous standby and another replica, and neither has a slot | List both in the URL, grant `pg_read_all_stats`, or declare `standby_fsync`. Under `every_standby`, list every candidate |
| the database once came from a dump of a release before 0.7.0, and has no receipts or no rows | Run `COMMENT ON TABLE leasehold.receipts IS 'empty'`, or the same for `rows` |
| a query cuts the 20-byte header off `leasehold.entries.bytes` | Stop doing so |
| you have changed the definition of `leasehold.entries` | It is left alone, and goes on showing expired keys |
| you start to use expiry on a PostgreSQL database that neither 0.6.0 nor 0.7.0 has opened | Upgrade every gateway and direct member first |
| a class adds elements to a stored collection as it decodes it, such as new defaults | List that field in `@Retired` first. Otherwise a process that reads such a value writes that class no more. Zeros and nulls need nothing |
| a field with no getter, or in a `@JsonInclude(NON_DEFAULT)` class, starts at a time from 2024 to 2089, also as seconds or milliseconds | Put `@JsonProperty` and `@JsonInclude(ALWAYS)` on it, or make it static |
| a class with a `@JsonUnwrapped` object has lost a field, and stored values lack another of the same kind | List the lost one in `@Retired`. Otherwise they are taken for a rename, and cannot be read |
| a private field with no getter is worked out from a field that starts at the present | Make it `transient`, or put `@JsonProperty` on it |
| a `@JsonFormat` has a week's number and no `locale` | Name the locale that wrote the values. An older Jackson, such as 2.16, ignores a country: name `en` if it wrote them, and otherwise upgrade it |
| a procedure catches the `CodecException` of an unreadable value, and deletes it | Call `delete` |
| stored values have an empty field that their class now leaves out | Writes keep it until the class lists it in `@Retired`. Until then, some trades between old and new values are refused |
| a value holds an empty `headSet` beside a collection of the same type | Hold a copy |
| a message holds a `google.protobuf.Any` | List the packed types in `ProtobufCodec.of(prototype, List.of(...))`. Otherwise it is read but not written |
| stored messages hold a number that their enum no longer has | Declare it again, or `reserved` in proto3. Otherwise a process that reads one writes that type no more |
| a `getAll` of small values needs several timeouts | Give it a longer one. Its rounds now share it |
| you limit the time for shutdown | `close()` now waits for a whole `putAll`, and for each call's own timeout |

A group whose replicas have all restarted waits 1 s longer. Each call to a server, and its answer, has about 20 more bytes. With several shards, a member may hold twice each limit on work under way.
Nothing is purged from PostgreSQL while the coordinator is away. A commit across shards sends one more small message. A shard that comes from 0.4.0 or earlier is ready only once it has indexed its receipts,
at about 5 s a million. The `put` of a class with `@JsonAnyGetter` or an `Iterable` field runs at its caller. A process with over 50 expiring tables sweeps each less often.
A large transaction that runs for over 5 s starts again if a write waits for a key that it has borrowed. On PostgreSQL, members join a rebuilt coordinator only once some process has reached the database.

### Fixed

**Lost data and wrong answers**

- A group whose disks were set back or emptied served the older data. Members, gateways and shards now remember how far it had committed, and servers note the started shards beside their cluster file.
- Replaced coordinators that came back empty admitted members beside the real ones. PostgreSQL now notes its coordinator, and refuses another's processes.
- `trust-disk` with an old cluster file could drop a majority that was only cut off, and lose its writes. On the lease group it now refuses while it hears a member, and afterwards gives no member a lost one's id.
- After an upgrade from 0.4.0 or earlier, a shard could run a retry with a rounded time twice while it indexed its receipts.
- After an election, one machine's clock could delete expiring keys, or keep them. A member that had been paused showed expired keys.
- After `receipt-retention` was raised, a gateway or member kept the old one, and a request could pay twice. So it could after a restore of PostgreSQL that ended before its indexes.
- PostgreSQL: another replica passed the check of `fsync` for the synchronous standby, and under `*` an archiver acknowledged writes in its place. An old dump without its rows was served, and so was a copy made while processes were cut off. `leasehold.entries` showed expired keys.
- A stale `compareAndSet` succeeded if only a stored `transient` or ignored field differed.
- An old build dropped a stored 0, stored items that its decoding added, and lost a Protocol Buffers enum constant or a field inside an `Any`.
- An old build dropped new fields from the elements of a `@Retired` list or map, from a Protocol Buffers map's entries, or from a new owner's `@JsonAnySetter`. Its procedures deleted values with new fields, and it changed a double that it read as a float.
- A date that was not stored, because a new object had the same, read as the day of the read. A week's number read as another day in another locale.
- Empty sorted views, descending views, sets that cannot find their elements, and one JSON node in two places read back changed, and are now refused. A field renamed inside a `@JsonUnwrapped` class read as 0.
- Text joined from a set, and dates with month names, were unreadable in other processes. More true retries are recognised across a deploy.
- A watch could stay behind after a stage was cancelled or timed out, or when it was polled with no wait.

**Crashes, hangs and outages**

- A dead shard used up the room of healthy ones. Keys and the turn to sweep stayed with a member that could not serve them. Keys that were just written could not be while the coordinator was down.
- A group elected nobody if its leader died or was damaged while a follower caught up, or if a replica had missed a `replace`.
- `replace` hung on a partition that never had a leader. An emptied coordinator waited for replaced peers, or made `set-partitions` refuse.
- `status` called a follower healthy that did not hear its leader. `deploy/roll` waited for ever on two unready pods.
- Watches and small calls on a dead shard held up their member's other calls. Calls that timed out in an outage made a member refuse calls after it. `ALWAYS_MOVE` starved slow writes.
- Very many expiring tables made writes fail. A member could not recover from a full heap if its process had another member.
- Large saves from a whole fleet killed a shard's replicas. Resends kept a link full. A member that is short of CPU now sheds calls.
- Transactions could outgrow a message, count expired values, or never commit if they were wide or large. Small pages of a scan starved large values, and read copies blocked writes.
- Waits for `getAll`, `putAll`, `allOf` or an earlier future could hang. Callbacks could make thousands of threads, or stop for good on JDK 17.0.15.
- `close()` gave up on calls in flight. A member lost its engine if it could not start a thread, and its lease if a codec threw an `Error`.
- PostgreSQL: a standby's silent reconnect, a jump of its clock, or an `erase` under `statement_timeout` stopped the store. Starts filled `max_connections`, a long report held up claims, and the build of an index could deadlock with an operator's `ALTER TABLE`.
- The lab fails a run in which nearly every call fails, and checks the history of a run that misses a bar.

## 0.7.0

This release mends ways in which earlier ones could lose acknowledged data or answer wrongly. Read [what may have been harmed](#what-may-have-been-harmed), and the
[known issues](../../docs/known-issues.md) that remain.

### To upgrade the cluster

From 0.4.0 or later, go straight to the newest release, one process at a time, and wait for a server's `ready` before the next. Do not go by way of another release. Coming from before 0.5.0, follow [its steps](#050) too.

1. Give every server the newest cluster file. The order is free, but if a group's servers run different releases now, upgrade those of the oldest first.
2. Until every process runs 0.7.0, give no replaced server's address to another group, and after a `replace` restart the older servers and members.
3. A server can go back until all replicas of its group have run 0.7.0. Delete `commit-marks`, `started-groups` and `partitions` from its folder first; it learns them again.
   Earlier releases refuse this one's backups, so keep one from before.
4. On PostgreSQL, the first 0.7.0 process replaces the procedures, so its user must own what is in the schema. It adds a row with the key `\xffff` to `leasehold.rows` and `leasehold.receipts`, which your own reports on those tables should skip.
5. If `synchronous_standby_names` is set, a process of 0.7.0 starts only once all of these hold:
   - PostgreSQL is 15.13, 16.9, 17.5 or later.
   - The URL lists the synchronous standby. If it cannot, or the store has a `DataSource`, check that the standby has `fsync = on`, and declare `durable-without=standby_fsync`.
   - Only as many standbys are named, or with `*` connected, as a commit waits for, and with `*` no logical subscriber is. If your failover stops the old primary first and promotes the standby that has the most, declare `every_standby` instead.

### To upgrade your code

A value that is now refused was being lost or changed in silence. Stored values still read.

| If it | Then |
|---|---|
| has stored values with a field that its classes no longer have, or with the result of a getter that has since changed | **Before you upgrade**, list the field in the class's `@Retired`, or declare its number `reserved`. Otherwise a process that reads such a value writes that class no more. To find them, compare the names in an `export` with your classes |
| adds a field in a rolling deploy | [Add it in two steps](../../docs/schemas.md#add-a-field). Otherwise old builds refuse those writes, and you must repeat them through a new one. Do not add a field in the deploy that upgrades the library |
| adds a field to a procedure's result | Raise the procedure's version |
| uses `@Identity` | Remove it. It has no effect |
| has a codec with `encodeOver` or `checkUnknownFields` | Remove both, and implement `hasUnknownFields` beside `keepsUnknownFields` |
| gives `compareAndSet` an expected value that it built with a linked set or map | The order now counts. Use `Map.of`, a `HashMap` or the value that you read |
| holds one `Date`, `Arrays.asList`, Kotlin `listOf` or object without `equals` in two places of a value | Copy it, or make it a record |
| holds a view of another of the value's collections, or sorts by a comparator other than the field initialiser's | Hold a copy; use the initialiser's comparator |
| keeps state in a Kotlin delegate, or in a Guava multimap with no Jackson module | Use a plain property, or give your own mapper the module. Mark a lazy cache `@delegate:Transient` |
| opens its module's packages to Jackson alone | Open them to `dev.leasehold` too |
| has its own mapper with class names as type ids | Use `Id.NAME` with the same `property`, and list each class under its stored name with `@JsonSubTypes`. With default typing, give the resolver `Id.NAME`, put that name in each class's `@JsonTypeName`, and register the classes |
| retries a `put`, `delete`, `erase` or conditional write under its own id after the key was erased | It now gets `AlreadyAppliedException`, as an `update` does |
| runs a transaction on over 16 MiB of values, to shrink or delete them | It now fails before it runs. Use fewer keys at a time |
| scans in small pages | Each page now takes 52 ms longer, so ask for large ones |

### Changed for operators

- `trust-disk --accept-loss` needs every member to be stopped, and a majority of the group to answer. One run orders the whole group, and a replica that was absent must then start on an empty folder. Use this release's command, with every replica that answers on this release. Stop an absent replica of an earlier one before it can reach the group again.
- `replace` waits for the group to have a leader, and refuses a file that differs from the live group. Finish one before the next. Empty coordinators on addresses that are all new need `rebuild-coordinator` first.
- `status` is degraded if a group has a replica that the cluster file lacks. Commands that edit that file leave an empty `NAME.lock` beside it.
- `tables` leaves out `leasehold.imports`, and `import` refuses it. `put` refuses text, other than JSON, that has an escape such as `\u000a`; use `--file`.
- A connection is closed when its peer's certificate expires, or its authority is dropped.
- After a restart or promotion of PostgreSQL, calls go on after 1.5 to 2.5 s at the earliest, and only while the coordinator answers.

### Fixed

**Servers**

- In a rolling upgrade, a follower that had no connection for 3 s could be sent another entry's bytes. Once it led, acknowledged writes were gone. Each entry now carries a checksum to every replica.
- If a replaced server's address was given to another shard, transfers could apply by half. Every call now names its group.
- Members, shards and gateways follow `replace` with no restart. A replaced coordinator notices a shard's rollback.
- Coordinators that had been replaced, or an empty one with another `directories`, could give a key two owners.
- One flipped bit or lost file on one disk could destroy or stop the other replicas. Snapshots and the small files have checksums, a failed sync stops its server, and only the damaged server exits.
- A leader that could not start a thread stopped its shard for good. A member that could not never dialled an address again.
- Silent connections could make a server exit. A renewal with an expired or missing intermediate replaced working certificates.

**Commands**

- `remove-shard` could say to delete a live shard's folders. It, `add-shard`, `set-partitions`, `replace` and `trust-disk` print `Done` only of what the live cluster shows.
- `backup` could succeed without most keys, hold erased results, or always fail if it took over a minute. `restore` can finish after a cut in its last stage.
- `trust-disk` could let the last good copy be overwritten.
- `import`, `export`, `keys` and `tables` worked on whichever cluster answered. `import` could leave lines out and exit with 0.
- A command whose output cannot be written exits with 1. JSON that `get` shows can be `put` back. `request` finds a name that starts with a space.

**PostgreSQL**

- A logical replica, a half-restored database or a moved database's original could be served. Now only one whole database answers, and a process that reconnects is checked like one that starts.
- A promotion could lose writes with two candidate standbys, a standby without `fsync`, an old minor release, or after a cancelled purge.
- After a restore, a request could run twice, and a member that had not been stopped showed lost values. A member notices a lost write even if its gateway has died.
- The trigger against changes by hand guards every table, `pg_stats` keeps no values, and the view shows all JSON.
- A short `statement_timeout`, a pool of connections, a full heap or a locale with its own digits could stop the store.

**Values**

- In a deploy, an old build could double, drop or misplace a field that only the new one knows. It now [refuses every write](../../docs/schemas.md#unknown-fields) that could rest on one, and the request id stays good.
- State in Kotlin's delegates, Guava's multimaps, views, comparators, buffers and closed modules was lost, and some objects read back as two. Such writes are refused.
- Some values could be read only by their writer: those with object ids in a hash map, a list made from a set, a `java.sql.Date`, or a double such as `2e23` on another JDK.
- `compareAndSet` missed a change of order, and never matched if a default differs at each decoding. An owner could show a value that another thread had changed during the `put`.
- A renamed field could read as 0, a stored 0 of Protocol Buffers could become unset, and an `equals` could hide what a constructor changed.
- With your own mapper, stored bytes could choose a class to load.
- The README's program failed at its second run, and the example's trade could remove two items.

**Outcomes and reads**

- A pause of over 4 s, or a function that hung on one key, could fail other keys' requests under the same id for good.
- A transaction that failed at 16 MiB could take effect on its retry. After `erase`, a write under a used id returned without writing.
- A retry was told that its id was reused if a deploy had added an unset field to its argument, or if its codec encrypts. One could lose its result if its key had a time to live.
- One member or `export` whose clock was ahead deleted expiring keys for good. A key now ends only when the member's and the coordinator's clocks both say so. A `put` counts its time to live from when it runs.
- A `get` after a `scan` could show an older state. A watch could give an expired or erased value, or one state twice.
- An owner without a lease could repeat an erased result, and say that it owned the key. `owner` now fails while the coordinator is down.
- A transaction far past 16 MiB ended as unknown, and now fails at once. `prefer` could return before the key was read from here.
- A member from before 0.6.0 could return the expiry header as part of a value. Its calls on such keys now time out.

### What may have been harmed

Upgrading mends none of these, and `status` shows few.

**Replicas may differ after any earlier rolling upgrade** of a group of three or five, or a step back from one. It took a follower that was not yet upgraded, and was stalled or cut off for 3 s under writes.

1. To find out, stop the writers and `export` each table. Restart the shard's leader, see in `status` that another leads, and export again at once, since the preferred replica takes over after 10 s.
   Do so until each replica has led. Sorted, the exports must be equal, but for keys that have expired.
2. If they differ, or you cannot check, keep the replica that was upgraded first. Take a `backup` while it leads, and start the others on empty folders, one at a time. Keep the old folders, and check the keys in which the exports differ.
3. The coordinators hold no values, so run `rebuild-coordinator`.

These steps follow from the cause, and have not been tried on damaged replicas.

| If you ever | Find out | Do |
|---|---|---|
| Gave a shard's old address to another shard, while a server still ran with the earlier file | Transactions across shards may have applied by half, and a move of keys may have lost writes. Check what your tables must conserve, such as the sum of gold, against your own records | Correct those keys with `put`, or restore a backup from before |
| Replaced all coordinators, and later set a shard's disks back | Writes in between are gone | Take them from the newer folders or a backup |
| Left several `replace`s of coordinators unfinished, or let all replaced ones come back empty | Something runs at the old addresses. Members may have read stale values | Stop both sets, and run `rebuild-coordinator` |
| Ran `replace` with an old file, or while the coordinator had no leader | `status` shows a replica that the file lacks | Run `replace` with that server as `--old` |
| Ran `remove-shard` with an old file, or beside `add-shard` or `rebuild-coordinator` | `status` says that the file lacks a shard, or a listed one is down or empty | Put its line back and start its servers. If their folders are deleted, restore a backup |
| Took a backup with a file whose shard lines were swapped, or during `add-shard` | `status` with that file says "but it runs shard-N"; the backup has too few rows | Take a new one. A cluster that was restored from it lacks those keys, so `import` them from a sound copy |
| Took backups of several shards that lasted over a minute | They failed, and left no file | Check that you have a recent one |
| Took a backup while keys moved, after an `erase` | It may hold the results of the erased keys' requests | Delete it. Where it was restored, `erase` those keys again |
| Restored a backup of 0.6.0 with an earlier release | Values that expire begin with `ffc0a7e25d19b4f6c38e0001` | Restore it with this release |
| Ran `trust-disk --accept-loss` on an old or empty disk while a replica was silent | The logs have "trusts its disk by an operator's order" | Only a backup has what the silent replica held. Restart members that have run since before |
| Copied `leasehold.imports` to another cluster, or reran an import that an earlier release had left lines out of | Compare the table's `export` with the file | Import it under a new `--name`, with `--if-absent` if the game has run |
| Gave a process the URL of a replica or of a moved database's original, or promoted one of two standbys while the old primary ran | A key has a higher `version` in the unused database's `leasehold.entries` | Write those values again through a member |
| Served a database after a `pg_restore` that failed | Compare the count of `leasehold.entries` with the dump's | Restore again, or `import` the missing keys |
| Restored PostgreSQL | Two rows of `leasehold.receipts` have one key and one name, less than the retention apart | Undo the second effect |
| Ran two builds with different fields side by side | Compare the added fields, in exports from before and after, with your records: totals that grew, twin items, an item with another's field. An old owner may also have refused orders without seeing a new argument | Mend them with `put --if-version`. Place such orders again under new ids |
| Stored a class that this release refuses | Its `export` has `{}` for a multimap, lacks a delegate's state, or has one object twice | That state was never stored, so only your own records have it |
| Ran a member or an `export` with a wrong clock, on a table with expiry | Keys are missing before their time | Take them from a backup |
| Had a quick function fail with "does not return" | The logs have "Its thread is left behind" | That request did not run. Issue it again under a new id |
| Retried a transaction that had failed at 16 MiB | `outcomeOf` says whether it took effect, within the retention | Undo it if you had told the player that it failed |

## 0.6.0

**To upgrade the cluster** from 0.4.0 or later, replace one process at a time, in any order. Coming from before 0.5.0, follow [its steps](#050) too.
On PostgreSQL, the first 0.6.0 process replaces the procedures, so its user must own what is in the schema.

**Added**

- [Expiry](../../docs/guide.md#expiry): `Table.expiringAfter`, `Cell.expireAfter`, `expires` in exports and imports, and the test kit's `advanceTime`. It works once every coordinator and member is upgraded, and from its first use no older member can join.

**Fixed**

- A member that was suspended while its wall clock was set back could show stale values. [A narrow case](../../docs/promises.md#known-limits) remains.
- Transactions that a key's owner has not registered took a commit each, so a burst of them could time out. They now share commits.
- With a slow store, transfers on a busy key were refused as if the cluster were overloaded.

**Changed**

- [Large fleets with TLS](figures-from-the-manual.md) get over the loss of many owners in half the time, shards move sooner, and a server that replays its log is no longer called stuck. Idle connections stay open for 3 minutes.
- A shard of the bundled store takes [about half again as many commits a second](figures-from-the-manual.md#a-shard).
- A member whose engine is over half busy polls for messages instead of sleeping, if it has four processors or more. Its slowest reads are quicker, for up to half a core.
- A busy gateway makes fewer calls, which saves its database about a third of the CPU. A write takes about 1.5 ms longer.

## 0.5.0

**To upgrade the cluster**

1. From 0.4.0 or 0.4.1, replace one process at a time, in any order. Wait for a server's `ready` before the next. Start when `status` exits with 0.
   Servers cannot go back once all replicas of a group have run this release.
   **Processes of 0.3.0 are refused**, so upgrade every server and member to 0.4.1 first. Or stop them all, and start this release on their data;
   the other steps of [0.4.0](#040) and [0.4.1](#041) then apply too.
2. With the Kubernetes manifests, run `kubectl -n leasehold label pods --all leasehold.dev/access=true` before you apply them, or the new network
   policies cut the running pods off. Give your own services that label too. After applying, run `deploy/roll`, which now replaces the servers.
3. The archive's servers now have 3 GiB of heap, so give them 4 GiB of memory or more. To stay at 2 GiB, keep your `conf/jvm.options`; a shard then keeps fewer rows in memory.
4. On PostgreSQL, the first 0.5.0 process replaces the procedures, so its user must own what is in the schema. With fewer than four gateways, check that PostgreSQL's `max_connections` has room for 32. A gateway now holds up to 16 connections, where it held 8.

**To upgrade your code**

| If it | Then |
|---|---|
| expects a write to make it the key's owner | Call `prefer`. A key that nobody owns is now written at the store, and taken later if at all |
| sets `netty.version`, or uses Netty, only because Leasehold brought it | Remove the property, or declare Netty yourself |
| constructs `Stats`, or matches it with a record pattern | Add its four new components, which come last |
| uses Spring's whole `/actuator/health` as a probe | It is now down while the store is. Probe `/actuator/health/liveness` and `/readiness`, or set `management.health.leasehold.enabled=false` |
| counts on the callbacks of a refused call to run on the `callbackExecutor` | A call that fails at once now returns a future that has failed already. Use `whenCompleteAsync` if the thread matters |
| starts more calls than the cluster can do for over a second, and counts on them all to wait | Some now end at once as not applied. Retry them after a pause, or use `putAll`, which paces itself |

**Added**

- The command `tables`, once the servers are upgraded. It reserves the table name `leasehold.tables`.
- `import` takes an `int64` in quotes or with a point, if it is exact.
- `failFast()`, on a table or a member, for writes that must not wait for a dead owner's lease.
- A timeout names what it waited for, and a `CodecException` from a read names the key.
- A command that threw at another member shows its lines to the caller, and is logged where it ran.
- A store that does not answer is logged, and shown in `Stats` and in Spring's health.
- `Stats` and Micrometer count failed writes, undecodable values and reads from copies.
- Latency histograms and outcomes by table and procedure, through Micrometer or `onCall`, with a [Grafana dashboard and Prometheus alerts](../../docs/operations.md#dashboard-and-alerts).
- Kubernetes manifests for gateways, a nightly backup and network policies.

**Changed**

- Idle keys are kept out of the garbage collector's sight, which shortens its pauses and so the slowest calls.
- A shard keeps its rows in memory as far as they fit, so a key's first read is quicker, and a flood of new keys no longer backs up.
- A busy member answers forwarded calls in half the time, for up to a sixth more CPU.
- A write to a key that nobody owns takes one synced round, once the coordinators are upgraded. A transfer needs no grant for such a key either, unless its other key is busy.
- A transaction whose keys are on several shards takes one synced round instead of two, once their servers are upgraded.
- Bursts of transfers among contended keys finish several times sooner.
- Reads of a busy key no longer wait for the transactions that run on it, once the other keys' owners are upgraded.
- A write with a request id is several times faster for a large JSON value without sets or maps. A bean is read at its owner twice as fast as in 0.4.1.
- The library no longer depends on Netty.
- A gateway divides a burst among its free connections, overlaps its reads and claims, and sends commits every 1 ms instead of 1.5. Calls wait less, most of all for a distant database, which gets more batches and uses more CPU.
- Under lasting overload new calls are refused at once, so those that are answered have not waited for most of their timeout.

**Fixed**

- A member whose engine had filled the heap never recovered, a shard stood still for seconds at about 200 MB/s of writes, and a starting server stalled the others on its machine.
- A rolling restart could fail calls on machines that were short of CPU. The warm-up now takes up to 10 s there, and busy shared keys avoid new and starved members.
- After a member had left, a call could wait 300 ms for its vanished address, or half a second for the next member at that address.
- An `update` from a slow process could lose every race for a busy key, and time out.
- During a deploy, an old build dropped a new field that had the name and the value of one of its computed getters. Such a result is now kept up to
  date, also where 0.4.0 stored it, until its name is `@Retired`.
- An old build could lose or misplace unknown fields in a set, and make an unknown `@JsonIdentityInfo` reference mean another object.
- An old build's write to a Protocol Buffers `oneof` was overridden by a case that it did not know.
- A stored field read as its default beside a write-only getter, or beside an annotated method that had the field's name.
- A setter could reorder a stored list unnoticed, and a field that Jackson had stored under two names went stale under one.
- Quiet watches past the memory cap, or on many absent keys, claimed and evicted their keys without end.
- Many transactions on large values, or many commands with large results, could fill the heap.
- Bursts of transfers among contended keys stood still for 200 ms again and again, and slow borrowers lost loans that nobody waited for.
- If a thread repeated a finished request between two writes to a key, and the first write's commit then failed, the second could take effect first.
- An `update` that had to run again could wait until its deadline for a retry that its thread had started after it.
- A shard whose machine was suspended could answer a stale read if its wall clock was also set back by within half a second of that time. It now takes a match to 10 ms.
- An asynchronous `update` whose answer was lost could return a value that was never stored, if the key was erased meanwhile. It now throws `AlreadyAppliedException`.
- A call could wait a second for a shard that had just been removed.
- A server that had been paused through the addition and removal of a shard or partition could fail on waking.
- A store that answered 600 ms later made every write fail.
- With a store that took over half a second, forwarded writes to a busy key timed out though they had committed, and lent keys were fenced.
- While one key's owner lacked a transaction's procedure, each such transaction had a commit to itself, and a burst of them timed out.
- A callback that waited for another call's future could stop all of a member's futures.
- A stack overflow in one caller's thread could cost the member its lease.
- The callbacks of refused calls could queue until the heap was full.
- A blocking call's exception showed none of the caller's frames.
- A process whose DNS cache was late could call the wrong server for ever. A command's cluster file must now spell addresses as the servers' does.
- A restarted server was handed the lead before members' DNS caches had its new address, and the image kept failed look-ups for 10 s.
- A rolling update on Kubernetes could delete a server while its group lacked others.
- With Spring, an outage of the coordinator made every instance unready. An instance without a lease is now ready while it can read.
- Commands that edit a read-only cluster file now say so, and `remove-shard` does before it moves any key.
- `import` rejected, and `export` could crash on, JSON with many similar map keys, long names or numbers, or deep nesting.
- `erase` and `delete` claimed to have removed a key that had no value. They now say so, and their JSON's `outcome` is `unknown-key`, `receipts-erased` or `absent`.
- `put` and `import` took a mistyped table without a word.

## 0.4.1

This release is the commit b203122.

**Check your data if 0.4.0 stored classes with a private field that has a getter and no setter.** It read such a field as 0, `false`, `null` or
its initial value, and the next update of that key stored this. Records, and fields that are public, have a setter or `@JsonProperty`, or are set
by a `@JsonCreator` or a Kotlin constructor, were not affected. A write that gave such a field another value was refused with "would not read back",
so what can be lost is what an earlier release or an import had stored. To find out, `export` the table, and a backup from before 0.4.0, and look for
keys where the field has gone back to its initial value. Restore it from that backup. Keys that 0.4.0 only read are whole.

**To upgrade the cluster**

1. From 0.3.0 or 0.4.0, replace one process at a time, in any order. Wait for a server's `ready` before the next. From 0.3.0, the other
   steps of [0.4.0](#040) apply too. Servers cannot go back once all replicas of a group have run this release.
2. On PostgreSQL, the first 0.4.1 process replaces the procedures, for processes of earlier releases too, so its user must own the schema's
   objects. If `finish_upgrade` is still due, call it only after that.
3. A shard whose replicas have all restarted now waits for a majority of the coordinators. A script that starts a whole cluster must not wait for a
   shard's `ready` before it starts them.
4. A retry whose time is not exactly its first try's is recognised once the members and the store are upgraded, and the store has indexed its
   receipts by name. Shards and PostgreSQL do that in the background, and log it. On PostgreSQL it waits for any long report.

**To upgrade your code**

| If it | Then |
|---|---|
| uses one name in `RequestId.of` for several requests to a key, told apart by their times | The second now throws `RequestIdReusedException`. Before you upgrade, give each its own name, with a serial number or a date, but no time that may be rounded. Orders that are still being retried must keep their old ids |
| implements `Store` | `findReceipt` must also find a caller's receipt by its name alone, and an erasure must leave what `Receipt.erased()` returns. `StoreContract` tests both |
| expects `outcomeOf` to say `APPLIED` of a `compareAndSet` or `putIfAbsent` that returned false | It now says `REFUSED`. One that an earlier release ran still counts as applied, also in a retry after an `erase` |
| changes the object from `cell.get()` and never calls `set` | The call now fails with `UpdateFailedException`. Call `set`, or change a copy. `get()` now returns the same object each time, so take a copy if you need the value as it was |
| writes a value that would behave otherwise when read: one mutable object in two places, a bounded queue, a subclass in a `List` field | The write is now refused, and the message names the field. [Values](../../docs/values.md#what-the-json-codec-takes) has the remedies. Stored values open as before |
| has a field that is not stored because it is `READ_ONLY` or its getter or setter is ignored, or a codec of its own whose `equals` excused a field | Make the field `transient`, put `@JsonIgnore` on the field itself, or store it |
| keeps classes without `equals` in a named module that is open only to Jackson | Open their package to Leasehold too, so that their fields can be checked |
| runs on Jackson 2.21.0 or 2.21.1 | Making a JSON codec now fails. Take 2.21.2 or later, which also reads the values that those could not |
| reads a computed getter's result in the stored JSON, from SQL or an export | It is no longer stored. Put `@JsonProperty` on the getter. Do so too if its class is the argument of requests that are retried across the upgrade, or they throw `RequestIdReusedException` |
| removes a computed getter that an earlier release stored, or has one whose result varies, as with the time | List its name in `@Retired`, or the stored result counts as a newer build's field |
| changes stored values as it decodes them: a new type, a fallback constant or subtype, a constructor that caps, trims or gives `null` a default | Reading such a value now throws `CodecException`. If the change is meant, list the field in its class's `@Retired` |
| rebuilds nested objects, as Kotlin's `copy` does, or `put`s new ones, while a deploy adds a field to their class | The old build's write is now in doubt, and fails. Give the class an [`@Identity`](../../docs/schemas.md#unknown-fields) before that deploy |
| imports one file into one table more than once, to reset it | A second run now writes nothing. Give each a new `--name`. Pipes that are imported into one table at once need names too |
| has an unfinished import of 0.4.0 | It is refused, since 0.4.0 did not record exactly what it wrote. Delete the `.progress` file, and import with `--if-absent` |
| counts on `Watch.forEach` to fail at a state that does not decode | It now logs the state and goes on. To end it, pass a second listener that throws. A class of your own that implements `Watch` needs the two new methods |

**Added**

- `Watch.next(timeout)`, and a `forEach` that is told of states that do not decode.
- `import --if-absent`, `--dry-run` and `--name`.

**Fixed**

- A private field with a getter and no setter read as its default; see above.
- An old build stored what it had made of a newer one's value: a fallback for a new constant or subtype, a rounded number, a list without its duplicates.
- An old build could give a newer one's fields to the wrong object, or, with Protocol Buffers, lose them in a trade.
- A computed getter that had been removed counted as a newer build's field, and made writes fail.
- With Jackson 2.21.0 or 2.21.1, a map's key with an emoji was acknowledged, and could not be read.
- `compareAndSet` asked the class's `equals`, so a stale one succeeded if that compared only an id. It now compares every field.
- `Cell.get()` decoded a new copy each time, so `cell.get().bag.remove(0); cell.set(cell.get())` lost the removal.
- A sorted collection in a field declared `Map`, `Set` or `Queue` read back unsorted and without its comparator. It is now kept if the field's
  initialiser makes it. With your own mapper, a `Set` now keeps its order too.
- One mutable object in two fields read back as two, and other collections lost their bounds, order or fields. Such writes are refused.
- A retry ran again if its id's time had been rounded, as by a `timestamptz` column, or was "now". A name now runs once on its keys. For that, most
  writes under a caller's id wait for one more read of the store.
- A write that failed with a `CodecException`, in a deploy or on a damaged value, used up its request id.
- Transactions on many keys under callers' ids could jam, since they looked for their receipts on one key after another.
- An `update` that its caller never retried could throw `AlreadyAppliedException`.
- A `putIfAbsent` or `compareAndSet` that had returned false was called a success once its key was erased.
- While a shard was being upgraded from 0.3.0, an old member's retry of an applied write could be told that it had failed.
- On PostgreSQL, stored keys could read as absent while `finish_upgrade` or another `ALTER TABLE` rewrote the table of rows. If you ran one under
  0.4.0 while the game was live, check what it wrote in that moment for players whom it took to be new.
- On PostgreSQL, writes stopped under a publication of all tables (version 18), while a migration waited for a vacuum, at any warning from the
  database, and after a promotion with one PgBouncer before each host.
- A gateway failed behind a PgBouncer that does not pass prepared statements on, as is the default before 1.24. Behind any pooler, statements are now
  prepared only if the URL has `prepareThreshold=5`.
- After shards had been added or removed, a shard that was recovered with an old cluster file, or from an old disk, hid the keys of healthy shards.
  If you ran `trust-disk` on such a cluster, run `status` once the servers are upgraded. It names a shard that is affected, which then serves nothing
  until it is given `trust-disk --accept-loss` again. That deletes what was written to it by mistake, and the healthy shards' values show again.
- A shard whose disks had all been rolled back served old values if the coordinators were down when it started.
- `trust-disk --accept-loss` for a whole shard now refuses while members run, since they would go on showing lost values.
- After a wait that timed out, was cancelled or was interrupted, a watch never showed the next state, and the wait stayed on the heap.
- An asynchronous `putAll` stored what its values had become after it returned.
- A resumed import wrote lines again over what the game had done, and after a restore it left lines out. Its progress now commits with its lines.
- A resumed export held keys that had been erased since. An interrupted export now starts over.

## 0.4.0

Data written by earlier releases opens unchanged or migrates by itself. [Formats](../../docs/formats.md) lists the new versions: cluster
file 2, store records 3, PostgreSQL schema 2 and wire level 0.4.

**To upgrade the cluster**

1. From 0.3.0, replace one process at a time, in any order. Wait for a server's `ready` before the next. From an earlier release, go through 0.3.0.
2. Take the new `conf/jvm.options` with the servers. On a JDK without Shenandoah, replace the three lines that name it by `-XX:+UseZGC`.
3. On PostgreSQL, the first 0.4.0 process migrates the schema, so its user must own the schema's objects. A user that was given
   rights table by table also needs them on `leasehold.calls`.
4. On PostgreSQL, when no 0.3.0 member will run again, `CALL leasehold.finish_upgrade();`. It rewrites the table of rows while calls wait or fail,
   so choose a quiet moment. Until then, a long report slows keys that are written very often.

Servers cannot go back once all replicas of a group have run 0.4.0. Members can, until step 4 or the first change of shards or partitions.

| Works | Once |
|---|---|
| Scans and `erase` | The shards are upgraded. On PostgreSQL, `erase` waits until old receipts have been indexed in the background |
| Gateways, and the full check of which database a cluster is on | The coordinators are upgraded |
| P8 and P9 | The members are upgraded. Until then an old one that retries an erased request, or a large `update`, may hear "unknown" |
| Adding and removing shards or partitions | Every process is upgraded |

**To upgrade your code**

| If it | Then |
|---|---|
| handles a reused request id as `UpdateFailedException` | Catch `RequestIdReusedException` |
| retries an `update` of over 256 B, or catches `CodecException` for a write's result | Treat `AlreadyAppliedException` as a success. A retry that needs the first result should use a command |
| calls Leasehold and waits, inside an update or a command | That now always throws. Read first, or use a transaction |
| stores values that do not [read back](../../docs/values.md#what-the-json-codec-takes), such as a subclass in its parent's place, a private field with no getter or a sorted set with a comparator | Those writes lost data, and now fail and name the field. Fix the class, or make the field `transient` |
| has a class that lost one field and gained another since its oldest stored values | Add `@Retired("old")`, or `@JsonAlias` if it was renamed, before you deploy |
| will add a field to a nested record that old builds rebuild | First put [`@Identity`](../../docs/schemas.md#unknown-fields) on it |
| has annotations of Jackson 3, Gson or another JSON library on stored classes | They were ignored, and are now refused. Put Jackson 2's beside them. Jackson must be 2.16 or later |
| `put`s JSON over a value that does not decode | Delete the key first |
| expects a read to make it the key's owner | Call `prefer`. The store now answers a first read, and the key is taken later if at all |
| sets `maxMemoryBytes` tightly | Raise it: decoded values now count at their real size |
| implements `Table`, `AsyncTable` or `Leasehold`, or constructs `LeaseholdProperties.Postgres` | Add the new methods, or the new argument |
| wraps `PostgresStore` in its own `Store.Provider` | Pass on the four-argument `open` |

**Added**

- `watch`, `scan`, `keys`, `putAll`, `erase`, `outcomeOf`, `withTimeout` and `isLive`. A transaction may have 64 keys.
- Two [promises](../../docs/promises.md): values read back as written (P8), and one thread's writes to a key keep their order (P9).
- Keys that many members read and few write are read from leased local copies.
- Shards and directory partitions can be [added and removed](../../docs/reshaping.md) while the cluster serves.
- [Gateways](../../docs/postgres.md#gateways) share a fleet's calls to PostgreSQL over at most 32 connections. The view `leasehold.entries` serves reports.
- The commands [`keys`, `put`, `delete`, `erase`, `export` and `import`](../../docs/data.md). `status` shows versions and checks PostgreSQL.
- JSON of sealed, generic and Kotlin types, your own `ObjectMapper`, and a codec for Protocol Buffers.
- Certificates are renewed without a restart. `deploy/` has a Dockerfile and Kubernetes manifests.

**Changed**

- Calls and new JVMs take less CPU. A first write takes two synced rounds, a JSON `put` one round trip, and transactions on the same keys share commits.
- Quick callbacks run on the engine's thread by default. A call counts against `maxInFlight` until its callbacks begin.
- A call that an owner has no room for backs off until its deadline, instead of failing at once.
- A replica group that has lost most of its disks waits for them, or for `trust-disk --accept-loss`. It used to refill from what was left.
- A PostgreSQL database that is empty, a copy or an old restore is refused. After a restore, `CALL leasehold.after_restore()` is now enforced.

**Fixed**

- A write could be reported as not applied and then apply, after an exception inside the library.
- A retry could fail if its arguments held a set or a map, or run again after the retention under the library's own id.
- A deleted key could come back after an earlier asynchronous `put`.
- JSON fields could be lost, read as 0 after a rename, or attached to the wrong object during a rolling deploy.
- Editing the cluster file's shard lines by hand could make stored keys read as absent.
- A PostgreSQL password could reach a log, and a backup could hold bytes that a later write had replaced.
- Keys could stay unwritable while the coordinator was down, while their owner was cut off from it, after a connection reset, or after a shard was lost.
- One function that never returned could stop every member. Large values could exhaust a member's heap, and many keys a coordinator's.
- Servers failed with IPv6 literals, a read-only temporary folder, or a clock that was ahead at their first start.

## 0.3.0

Data written by earlier releases opens unchanged, and processes can be upgraded one at a time.

**To upgrade**

1. Upgrade every server, and any host that runs `backup`.
2. Then upgrade the members. One that is upgraded too early fails many of its writes, and a shard's old replica may stop until it is upgraded.

A shard's folder does not open in 0.2.0 afterwards. To go back, downgrade the members, and use this release's `backup` and
`restore` to fill a new cluster of 0.2.0.

**Changed**

- The bundled store is sent only [the part of a value that changed](../../docs/store.md#patches). With small changes to 512 B values it writes a fifth as much to disk, which ends the stalls of several replicas on one disk.
- A hot key keeps more of its rate under overload, and a busy player's transfers share commits.
- A key that another member has earned may wait 50 ms to move, so that moves share the directory's writes.
- A transaction on large values no longer holds up its owner's other calls, if the owner has registered it.
- The first `start()` in a JVM rehearses calls, so that the first real ones are quick. It takes 1 to 3 s longer, and listens on three loopback ports meanwhile.

**Fixed**

- A new member's first calls could be refused as overload.
- A lender took its key back from a borrower that was only slow, which starved hot keys. They can still starve on a machine that is out of CPU.
- Lambdas timed out if the reply to their reservation was lost, or if the value was larger than its owner's `maxMemoryBytes`.
- `getAll` failed for more keys than `maxInFlight`.
- `cluster up` returned before its servers had stopped, so starting it again at once failed.
- After a mass failure a shard spent its time on claims that had been given up.
- A key that was only read was not taken over from a paused owner.

## 0.2.0

Data written by 0.1.0 opens unchanged, and members and servers can be upgraded one at a time.

**To upgrade**

- Let every server reach the coordinators' ports. A *new* shard starts only once all coordinators are upgraded and answer.
- On PostgreSQL, the first upgraded member replaces the procedure `leasehold.purge`, if its user owns it.

**Added**

- The leaders of shards and directory partitions spread over the hosts by themselves.
- A shard or partition that comes back with every disk empty refuses to serve. It used to show its keys as absent.

**Changed**

- A busy member or server reads its sockets every 400 µs, which saves CPU and adds up to about 0.6 ms to a forwarded read.
- Code on a value of 128 KiB or more runs on a second thread, so that member's small calls go on meanwhile.
- Overload and mass failure cost less. A member that is short of CPU holds its calls back, and fewer are sent again.
- An owner that ignores recalls may keep its keys for 14 s, not 10, while the whole fleet is slow.
- A key's receipts count against `maxMemoryBytes`.
- Data folders that a server creates can be read only by its user.
- With PgBouncer, a wrong password fails `start()` only at `startTimeout`.

**Fixed**

- A damaged RocksDB manifest in a snapshot could roll a replica back unnoticed.
- A member that was only slow could be expired for ignoring recalls.
- Lambdas from slow members could starve each other on a shared key.
- Each crash of a shard's server left 17 MB in the temporary folder.
- `replace` and `rebuild-coordinator` dropped the cluster file's comments, and rewrote its relative paths.
- On PostgreSQL, every member scanned the whole table every 5 s; a server that stopped reading could block commits for good;
  a pooler could halt a healthy new primary; and `start()` gave up at "too many connections".

## 0.1.0

The first release: the library, the coordinator and the bundled store, the PostgreSQL store, the Spring Boot starter and
the test kit. It needs Java 17 or later.

It introduces the [disk and wire formats](../../docs/formats.md).
