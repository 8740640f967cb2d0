# Opening a table stops a rolled-back build

**Found by** a model-run test of 3290dc7b, which caused it, as `LaterSeasonStopsRolledBackBuild`. **Open.**

**How it showed.** After the manual's rollback, an old build read an earlier event, and then opened a table that the new build had opened first. It refused its puts of that class from then on, and `schema --retire` exited 1.

**Cause.** A field of a table's first build counts as in use there, and cannot be retired: that is `CanaryOpensTableFirst`. 0.11.0 stopped only if the event was read after that table had opened. Now the other order stops too.

**Why 3290dc7b stays.** Without it, the old build could copy the event into that table without the field, in silence. This stop is loud. No fix of its own was tried, since the cause needs a new stored format.
