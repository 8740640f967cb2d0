# One entry for each declared version

**The problem.** Twenty programs showed that a class with a declared version was checked less than one without, although the manual gives a version as the remedy for every refusal. The bugs' own files are [the weaker check](../bugs/declared-version-had-a-weaker-check.md), [the switch](../bugs/migrate-switched-with-no-build.md) and [the first version](../bugs/new-subject-began-at-newest-version.md).

## When a version's entry is made

| Option | Verdict |
|---|---|
| Each build records its version as it starts | A canary that is taken out would fix a version that nothing has stored, and its mended successor would be refused |
| Members record it when they hear of the switch | Kept for completeness: it covers a member that was away, a fleet with 0.12.0 in it, and versions that 0.12.0 has recorded. Alone, it lets two builds that disagree run until one of them loses the table |
| The command compares entries that members send | `EntryMerge` needs a build's classes, and a second comparison is the mistake that was being mended |
| **The command has one member make the entry, and the others merge themselves into it** | Chosen. One new question, and the entry is stored with the switch |

The entries wait for the cluster's level, as every new format does, and running builds record them when it rises. I first wrote them at once, since 0.12.0 only drops them and they would be recorded again. That broke the rule for a small gain. Waiting costs this: two builds that disagree can both start during the upgrade, and [the entry must then take both](../bugs/mistakes-in-the-fixes-of-versions.md).

## What is left of `Layout`

I meant to delete it, **and could not.** A version that 0.12.0 has recorded has nothing else, members of 0.12.0 need it, and `EntryMerge` admits an added field, which a version must not. So it stays as the rule that all builds of a version have the same fields. Its check of a value applies only where no entry exists: version 0 of events and timers, and a version that no build on this release has had.

## Defaults

Values that 0.12.0 has migrated may lack any field. So an entry that is completed after the switch fixes all defaults. One that is stored with the switch does not, since its values are as the class writes them. Fixing them always would have refused a new default for new players, which a class without versions allows.

## What a new cluster is

A new cluster must need no `migrate`, and any other must store nothing that the build before cannot read. No process can see whether there has been a build before.

| Option | Verdict |
|---|---|
| No entry exists | The build's own first table would end it |
| No table holds a value | A test that writes to one table and then opens another would need `migrate` |
| The cluster is under ten minutes old | The outcome would depend on a clock |
| The first member of each table still runs | A canary in the first deploy would pass for the first build. Kept for topics alone, which any member may use first at any time |
| Write the oldest version that holds each value | An index on a moved field would miss keys in a new cluster |
| **Only tables that this member has begun hold values** | Chosen |
