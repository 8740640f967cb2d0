# A definition outlived the class that it was true of

Found by a model-run test of the [fix for raw JSON](index-read-raw-json.md), which caused these. None was in a release.

| Program | How it showed |
|---|---|
| `OldAliasMisfilesNewField` | A new field took the name of an earlier version's alias, and the index sorted by it |
| `IndexKeepsTypeOfOldVersion` | A number became a class with its own serializer, and the index stayed one of numbers, and empty |
| `IndexKeepsFirstDefault` | A value was filed under a default that no running build had |
| `CanaryMisleadsQueryCommand` | `leasehold query` used the definition of a canary that had been rolled back |

**Cause.** Builds' definitions were joined, so whatever one had said stayed. "No class has this field" and "this field may hold anything" were the same word. A tool took the highest version. `--verify` filed the decoded value by the same definition, and so agreed.

**Fix.** Each build uses exactly what its class says. Other definitions are dropped once a census finds no member that needs them. A tool asks the members which to use, and `--verify` files decoded values by the members' own definition.

**Cost.** Any change of an indexed field's default or aliases builds the index again, and both are kept during that deploy.

**Tests.** `FilingTest`, `OpenIndexTest.anotherBuildsDefinitionIsDroppedOnlyOnceNoMemberCanNeedIt` and `IndexTypesTest.aProcessWithoutTheClassAsksTheDefinitionOfTheBuildsThatRun`.

The same test's `RenamedMapKeyLeavesRanking`, in which a map's key was an enum constant with an alias, passes since the definitions were reworked.
