# A setter that moves a field runs last, and `@Retired` has one meaning

## The problem

A trial as a new user took three builds. The first stored `gold`, the second added `wallet`, and the third moved the gold in a setter, with `@Retired("gold")` as our own message advised.
100 gold read as 0, and the next write stored that. Without the second build it was right, so a test on a new cluster passed.

The entry knew what a missing wallet stands for, and decoding gave the object that default after the setter had run. Looking for the same mistake found two more:

- The second build stores `"gold":100,"wallet":{"gold":0}`. The stored wallet then overwrote the moved gold, with no default involved. In the other order of fields the read failed.
- If the class keeps `gold` and its setter empties it into the wallet, nothing noted a conversion at all, and the wallet was overwritten or put back.

## Options

| Option | Verdict |
|---|---|
| Give no default to an object that converts | Mends only the first of the three |
| Refuse the build | It needs to know which fields a setter changes, and the analysis of bytecode is frozen |
| Fail the read | Safe, but the build is admitted and then reads no old player |
| Run such setters last, and accept whatever they do | A setter that assigns, and does not add, would replace a full wallet with stale gold |
| **Run them last, and let them fill only unset fields** | Chosen: `LastSetters`. The object is settled before they run, so its other code is held to the usual rules |

If a value has gold in both places and the setter changes the wallet, the read fails, and names `@Reinterpreted`. Constructors and builders cannot be split in two steps, and fail the read as they did.
Classes that Jackson itself reads keep Jackson's order, and were not examined.

## Two annotations

`@Retired` meant "drop this field" if the class lacked it, and "accept any change to it" if the class had it. Over a dozen messages advised it, and none said that data goes.
The second meaning is now `@Reinterpreted`. Keeping the old spelling as a synonym was rejected: whoever adds the annotation first, to remove the field in a later build, would turn off its checks unawares.
Inside, both still fill one set of names, so entries, legends and the digests in receipts are unchanged.

## Messages that advise a loss

The same trial followed a refusal's advice to run `schema --retire` after gold had moved, and removed every wallet. So the product's string literals were searched for advice that gives data up:
both annotations, `--retire`, `--accept`, `transient`, reserved numbers, deleting an entry, `trust-disk`, restoring a backup and moving a folder away. Each now says what is lost.
The messages of PostgreSQL's `after_restore()` said so already, and `rebuild-coordinator` loses no value.

What stays: nothing checks that every value has been rewritten before a build drops the setter, and nothing moves data back. Both need [declared versions](declared-versions.md).
