# A value that was read and put back in a deploy changed its units

**Found by** a model-run test of the HTTP clients. In `WriteBackInDeployChangesUnits` a client read 500 gold through the old build, and put it through the new one, which took it for 500 silver.

**Cause.** Each member showed and took its newest version, and neither answer nor request named it. A procedure's argument had the same gap.

**Fix.** Reads answer with `Leasehold-Version`, and an `ETag` holds the version. A member refuses a body of another version, and one that names none if the class has versions. The reverse way is harder: a build without versions must refuse silver, and nothing in the table's entry tells it of a later build before `migrate`. So a member notes in `leasehold.http-versions` that it is about to show a later version, and the old build reads that note.

| Option | Verdict |
|---|---|
| The stored mark `@leasehold.v` in the JSON | Generated clients fail on an unknown field, or drop it |
| Demand the header of reads too | Needs no note, but stops every reader of 0.12.0 |
| Ask the running members for their builds | Misses a canary that has left, and costs a round to the fleet |
| Convert the body | The check for dropped fields needs the other version's class |
| **A header, and a note before the first read** | Chosen |

**Tests.** Two cases in `DeployTest`, which failed before, and the program.

**Cost.** A `PUT` that has neither the header nor an `ETag` reads the note first, and so needs that key's owner or shard too. After a rollback such a `PUT` is refused until its client sends `Leasehold-Version: 0`. A member of 0.12.0 makes no such check, so the note and the demand for the header begin once the cluster has the level of 0.13.
