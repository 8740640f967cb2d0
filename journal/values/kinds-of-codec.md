# A table records its kind of codec

## The problem

A review of 0.11.1 opened one table from two members. The text "12345678" read as 3544952156018063160, and an `int64` put replaced a JSON player. Only two JSON builds were ever compared,
and this was in no list of known issues. Two services that choose the same table name are enough.

## Options

| Where the kind is kept | Verdict |
|---|---|
| In each value | Old values have none, PostgreSQL's views and the tools show values as they are, and a put would have to read what it replaces |
| In the coordinator | Backups and exports do not hold it, and a rebuild loses it |
| Under a key of its own | A JSON build and another could each win their own key, and JSON tables would need a second read |
| **In the table's entry** | Chosen. One compare-and-set settles a race. A JSON table's fields are its record, so those tables have been protected all along, and their entries do not change by a byte |

| Question | Answer, and why |
|---|---|
| What is the kind of a user's codec? | What its `kind()` says, and `custom` by default. Its class's name would refuse a build after a rename, and anonymous classes are numbered. So two unnamed codecs still pass for each other |
| Is `bytes()` a kind? | Yes, or an `int64` put could replace a blob, and a blob a player. The commands need a view of any table, which is now `raw()` and says what it is |
| What while the entry's shard is down? | JSON calls wait. Other tables never needed that shard, and making a third of new members wait for it would trade a common fault for a rare mistake. They serve, the check goes on, and a refusal stops the table |
| How is the entry read? | From the store, by `PeekCall`. An ordinary `get` would have each of 400 starting members take or ask for the key. The one member that records the kind releases it |
| A deliberate change | `schema --codecs` sets a list, so that both builds can restart during a deploy. A declared migration can later set the same list |
| A table from before | The first build after the upgrade decides. Decoding a sample cannot help, since the case above decodes |

The simulation's members skip the check. They have one thread, so `table(...)` cannot wait, and the check uses only calls that the simulation makes anyway.

## What it costs

Opening a new table is now a write, as it was for JSON. So `restore` refuses a new cluster in which a service has already opened a table of any kind. A test of timers found that.
Recording the kind at the first write would avoid it, but two services could then both open an empty table, and each read and write would have to wait for the record.

## What stays

- An export's lines do not say their kind. `import` checks each value against the target's kind, which passes eight bytes of text for a number. Importing `leasehold.schemas` first carries the kind over.
- Only JSON entries have copies. If `trust-disk` loses another table's entry, the next build to open the table records its own kind.
