# A client's bytes had the allowances of stored ones, and their limits

**Found by** a model-run test of the clients and connectors.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `HttpUndoesConstructorsLimit` | A reward that its constructor caps at 100 paid a million | Decoding puts back what a class's code has changed, since what is stored must read the same | For a client, only the field's own setter gets a second try. Otherwise the answer is 400 |
| `HttpSkipsKotlinChecks` | A negative price passed a value class's `init` | The compiler runs `init` where the object is made, and decoding makes none | `ValueClassChecks` runs it on a client's value |
| `ProtobufPutDropsReservedField` | 50 gems were acknowledged and dropped | A reserved number is passed over | A client's is refused |
| `ProtobufPutRefusesZero` | No number could be set to 0 | A stored zero is the sign of a build with an optional field | A client's is taken, and counts as naming the field |
| `HttpRefusesItsOwnDouble` | 73 of 100 large doubles could not be written back | Only Java's digits passed | HTTP respells a number whose digits are all the double's |
| `KotlinUnsignedRanksLast` | Level 200 was shown as -56 | The stored bits went out | They are converted both ways |
| `HistoryReadStopsPurchases` | A read of history showed half an argument, and stopped that procedure until a restart | The decoding counted as the program's own | It reports to its caller, which leaves the argument out |

Refusing every change that a setter makes was tried on paper first. It would refuse `health` whenever it comes before the `most` that caps it, so the setter runs again once the other fields are there. A file keeps the allowances, since an export must import as it was stored.

**Tests.** Cases in `OutsideBytesTest`, `DroppedFieldsTest`, `DeployTest` and `KotlinChecksTest`, which failed before, and the programs.

**Cost.** One more walk over a client's value. A stored value that its class would not make today can be read over HTTP, and not put back unchanged.
