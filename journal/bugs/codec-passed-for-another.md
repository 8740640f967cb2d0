# One codec passed for another

**Found by** a model-run test of the known issues: `TrustDiskForgetsKindOfCodec` and `OwnCodecsPassForEachOther`.

## After a repair

**How it showed.** After `trust-disk`, four of eight tables of texts admitted `int64`, and then refused their own codec.

**Cause.** Only the entries of JSON tables had copies on other shards.

**Fix.** `KindCheck` keeps the same two copies. After a repair it reads them first, and puts a later one back.

**Cost.** Opening such a table takes two more reads on the bundled store. It waits for a copy's shard only briefly, unless the cluster has been repaired.

**Test.** `EntryCopiesTest` for the copies. Only the program has the repair.

## By the default kind

**How it showed.** Two codecs that kept the default `kind()` shared a table, and 100 gold read as seven quintillion.

**Fix.** A table that has no kind yet refuses the default, and the message says what to write. One that has it from 0.12.0 still admits it.

| Option | Verdict |
|---|---|
| Make the method abstract | It stops every such codec from compiling, also one for arguments alone, and an old jar fails with no useful message |
| Derive the default from the codec's class | The program's two codecs have one class, and a rename would refuse a sound build |
| **Refuse the default for a new table** | Chosen. The manual already asks for a name |

**Cost.** A program whose own codec has no name must add one before it creates a table, as its tests do. Its older tables stay open to any unnamed codec until `schema --codecs` has renamed their kind.

**Test.** `CodecKindTest`.
