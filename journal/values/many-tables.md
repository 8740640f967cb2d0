# A call's cost does not follow the number of tables

## The problem

A trial made a table for each match. After 10,000 matches a command with a JSON argument, in another table, took 19 times as long, and 27 KiB stayed for each table.
What a table's entry says of a class also holds in arguments, results and events, so each payload asked every open table about held fields, and some asked about guests, forms and retirements too.

## Options

| Option | Verdict |
|---|---|
| Ask only the tables that the call writes | Wrong: a hold in one table must stop an event that another table's command emits |
| Merge all tables' facts anew after each change | Opening a table is a change, so calls would pay for all tables while matches start |
| **An index for each kind of fact** | Chosen: `TableIndex`. Tables of one class state equal facts, which are kept once, so its size follows the build's classes |
| Close a table, or forget an idle one | A member would have to tell the census that it has left, and no caller could keep a `Table`. A key prefix does the same job |

A table cannot be closed, so the count has a limit of 4,096. That is about 130 MB at worst, and leaves room for ten tables in each of 400 realms.

## Measured

One member on the embedded cluster, on four cores of a busy machine. The figure is the CPU time of the JVM's threads for each asynchronous command, in four runs of 10,000 after a warm-up.

| | 2 tables | 4,002 tables | Heap for each table, with the embedded servers' |
|---|---|---|---|
| 0.11.1 | 26 to 32 µs | 92 to 95 µs | 29 KiB |
| With the indexes | 23 to 29 µs | 22 to 25 µs | 33 KiB |

`ManyTablesTest` counts allocated bytes, so that it needs no clock.

## What still follows the number of tables

- After `schema --retire`, a payload that has the retired field can make the member read all of its entries anew, since any of them may have the field in use.
- Outside calls: each JSON table has a watch on its entry, and an offer to run timers lists the tables.
