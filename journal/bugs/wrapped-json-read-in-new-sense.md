# Behind a codec that wraps JSON, a sword reads as a dagger

**Found by** a model's reading of the manual, and shown by `WrappedJsonReadsInNewSense`. **It is open.**

**Cause.** Only a table that is opened with `Codecs.json` itself has an entry.

**The first attempt** had [`encode` itself add a legend](../attempts/legends-in-encode.patch). That changed the bytes of a public method, and 133 of the codec's 627 tests failed.

**The second** [looked into the wrapper's fields](../attempts/entry-of-wrapped-codec.patch). If they held exactly one of the library's codecs, that one got an entry which only refused builds. It passed the program, and was taken out before any release.
A model-run test of deploys had found services that work on 0.10.0, and no longer did:

| Service | What happened | Could it be mended? |
|---|---|---|
| A deserializer publishes a Spring event | `table(...)` overflowed the stack | [The overflow, in 0.11.1](survey-went-in-circles.md) |
| A deserializer asks Spring's `Environment` | A pod with another profile was refused | Probably, by an entry with no forms. Not built |
| The wrapper's class has a constant for another table (`WrappersConstantHidesChange`) | The table went unchecked, or got the constant's entry and refused a sound build | Not soundly. A constant may as well be the wrapper's only codec, or the one that reads its older values |
| A wrapper holds the old codec, then both, then the new one (from the code) | The first one's entry refuses the last | Not wholly. The second could delete the entry, but a late restart of the first brings it back |

Fields do not show what a wrapper does with its codecs. A sound fix needs the wrapper to say so, which is a new method of `Codec`.

`FrameworkDeserializerTest` holds that the first two open.
