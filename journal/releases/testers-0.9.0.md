# What the testers found in 0.9.0

Seven model-run testers each had one subject for 30 to 40 minutes, the rules, and none of the authors' views. Their programs that are not in `testing/faults` are in [a patch](../attempts/fault-programs-0.9.0.patch).

| Subject | Finds | The worst |
|---|---|---|
| Defaults, enums and fingerprints | 10 | Wrong reads wherever the table's entry could not see a class |
| Held fields and reads in part | 13 | Four losses. The check of what a caller had missed passed when it could not find the field |
| The fixes for those two | 17 | Wrong reads of classes that are stored as arrays, and of changed date formats |
| Elections, `grow` and recovery | 4 | Two long outages, both from new rules that went by evidence. Both rules were taken back |
| History on the bundled store | 6 | Young records dropped by a move, a backup or a corrected clock |
| PostgreSQL | 6 | A refused `keepFor` shut the old release out for good |
| Flow control | 4 | A wait for one key was taken for a queue |

The finds in changed classes do not thin out: the third tester found the most. Nearly all need one of Jackson's rarer features, and a build that changes it.
The entry lists what we thought could change, and admits everything else. The way out that nobody has tried is the reverse: record every annotation and setting that Jackson was given for a field, and refuse any change that is not known to be safe.

Three of history's finds had one cause: records are dated by the coordinator's clock, and aged by the store's.
