# "Reused" is said only on proof

Since 0.11.0 [a receipt keeps its argument](kept-arguments.md). This design remains for the receipts and members of earlier releases.

## The problem

A retry and a reused id are told apart by a checksum of the arguments' bytes, and a deploy can change those bytes. Four fixes ([1](../bugs/retry-says-reused.md), [2](../bugs/retry-still-reused.md), [3](../values/added-fields.md), [4](../bugs/retry-by-name.md))
each guessed at a *lasting* form that no deploy would change, and each left cases. The last were a renamed constant, an alias and a field added in one deploy, a fraction as a map's key on another JDK, and any receipt of an earlier release.
A true retry was then told that its id was reused.

## The design

Different sums prove different arguments only if both were made in the same form. So a receipt now says which form that was (`FormMark`), in the 33 bits that the lasting sum had. The canonical sum stays, because members of earlier releases compare it.
An owner still answers "reused" whenever the sums differ. The caller then reads the receipt, and judges (`Arguments.judge`).
If a deploy can change the form, the receipt also has a *proof* of 8 bytes: 32 bits of the call and its keys, and 32 of the arguments' Java state. Both stores keep it after the bytes that earlier releases read.

| The receipt has | The call is |
|---|---|
| The same canonical sum | A retry |
| Another time, procedure or key | Reused |
| The same form | Reused. If the application's code writes any part, the state must differ too |
| This form less up to three neighbouring fields of one class | Reused if the other fields differ, and otherwise a retry |
| Any other form | A retry if the state is the same. Otherwise as in the next row |
| No form, or no proof where one is needed, since an earlier release had a hand in it | A retry if one of its sums is this argument's without some unset fields, or under its aliases. Otherwise it hears the first outcome with no result, as after `erase` |

The form (`ArgumentForm`) is a digest of a JSON type's names, order, kinds, constants and defaults, and of its mapper's settings. It has the JDK's and Jackson's versions if the type has a fraction, a map or a converted leaf.
Where the application's code writes a part, it has the class files that this code reaches. It also has each constructor, setter and factory of the class that does more with a field than store what it is given (`FillingCode`).
The plain codecs and Protocol Buffers have one form for ever.
A fact too many in the form costs only the detection of a reused id across that deploy. In a lasting form, a mistake either way was a wrong answer.

Some bytes differ within one build: a cipher's, a hashed order that a getter shows, or whatever follows a setting, such as a key that has been changed. The state covers all of those.

## Options

| Option | Verdict |
|---|---|
| A fifth lasting form, with a first name for constants | It mends one case |
| Keep the argument in the receipt, and let the retry's build decode it | Exact for every change that stored values survive. But each `put` would store its value twice, for a day |
| A digest of each field in the receipt | It compares any fields that two builds share, at 8 bytes for each field of each receipt |
| Share the 33 bits among the call (14), the form (18) and, where needed, the state (12) | Built first, since no message or store changes. A retry was called reused once in 4,000 to 15,000 changes of class, some reuses were missed as often, and a changed setting was not covered. A review refused it |
| The proof as a second receipt, under a derived id | No store changes, but PostgreSQL would insert two rows for one |
| A sum of the texts and numbers alone, with no names | One more guess: a removed or a derived field changes it. |
| Withhold the result whenever the forms differ | No request passes for another, but a correct program loses its result to a renamed field, which 0.7.2 gave it |
| Take any call in another form for the retry | Built first. An order for 5 got the result of one for 1, after a deploy that only added two fields |
| Leave constructors out of the form | Built first. A constructor that began to put a name in lower case made a true retry "reused" |
| Digest only the fields that must read back | Built first. With no deploy, a call that differed in a `@JsonIgnore` map behind a `@JsonAnyGetter` got the first result. Fields that a getter stores now count |
| Those fields in a cipher's canonical sum too | Built, and taken out: `ReleasedCodecTest` showed that retries no longer matched 0.7.2's. So that case is open |
| In an unknown form, try the sums without any few fields | Built first. 0.8.0's second sum and `@JsonInclude` leave out unset fields, so a call that set one got the first result |
| The whole class file in the form | Every added field would hide a reuse |
| Give the result of any earlier release's receipt | It records no procedure, so a refund could return what a charge had |
| **The form's digest, and the narrower forms tried by the caller** | Chosen |

## What it costs

- A true retry hears "already applied", with no result, if neither its state nor a narrower form matches: after a renamed constant, a changed default or constructor, or some added fields whose default is not null or 0.
  0.8.0 gave some of these their result. With a changed default no design can tell: the true retry and another request are the same object.
- What a call puts into a field that the first build lacked is not compared.
- Code outside the argument's class, such as a builder, counts as the caller's. If it makes another argument, that is another request.
- Each write of a JSON argument under an id decodes it once, for the state's digest. That has not been measured.
- Two canonical sums have 28 bits, where plain arguments had 32.
- An argument with a part that reflection cannot read has no digest of its state, and goes by its bytes.

A write under an id no longer builds a tree of its JSON argument, unless that has a set or a map. It encodes it a second time only where the application's code takes part.

`LastingForm`, `Trimming` and `ShownSets` are gone. `SampledDefault` stays, since the canonical bytes of a class with `@JsonInclude` depend on it.

## Two digests where one cannot tell

This was built for 0.9.1, and [taken out](#why-it-was-taken-out). It is kept as [a patch](../attempts/two-sided-proof.patch), which the rest of this section describes.

0.9.0 took equal digests for "the same" and different ones for "another". Each was wrong somewhere.

| Wrong answer | Cause |
|---|---|
| `ReuseWithIgnoredSecretPassesAsRetry` | A cipher's sum leaves out ignored fields, and an owner looked no further than the sum |
| The same with no cipher, for a `transient` field that only a serializer or an own codec stores | The state's digest leaves it out, and so does an own codec's sum beside a set |
| `RetryAfterChangedLimitIsCalledReused` | The form has a constructor's instructions, but not the static fields that they read |
| The same if a condition only skips an assignment | The form lacks such code altogether |
| The true retry of an encrypted argument with a part that reflection cannot read was "reused" | Its bytes stood for its state |

"The same" needs every field that may be stored, and "another" may use only those that the caller alone decides (`ArgumentFields`). For most arguments these are one set, and their receipts are bit for bit those of 0.9.0.
The others get a mark of a third kind, and a `TwoSidedProof` in the same 8 bytes. An owner answers such a request from a receipt only if the proofs are equal too, and otherwise the caller judges. If neither digest decides, the call hears the first outcome with no result.

The canonical sum is unchanged, so every release still knows a retry by it. The new mark has bit 63 without bit 32, which 0.9.0 takes for a receipt of 0.8.0: it ignores the proof, and never says "reused" by it. So no message changed, and no level was needed.
`ReleasedProofsTest` runs both directions.

| Weighed, not built | Why not |
|---|---|
| Put the static fields' values in the form | A setting can be fetched by a call, or change while the process runs |
| Say "already applied" for any difference in such a class | An order for 5 under the id of one for 1 would no longer be called reused, because its note is cut |
| Let the caller read the receipt after each such write | It would work with owners of 0.9.0, but each write would wait for one more read, and one that had been applied could end as unknown |
| A wider digest under the old mark | A caller of 0.9.0 would compare it with its own, and call a true retry reused |

What it costs and leaves:

- A reuse that differs only in such a field hears "already applied". If a static factory of the class reads a setting, that is so for all of its fields.
- A true retry gets no result if its bytes vary and no digest covers all that may be stored: the receipt is an earlier release's or has lost its proof, or a `transient` field differs with each decoding.
- An owner or a caller of 0.9.0 or earlier still takes a cipher's matching sum for a retry.
- A getter that encrypts even the field's default gives each JVM another form, in 0.9.0 too. A reuse through another process then hears "already applied".
- Not seen: a `transient` field of a collection's own subclass, and the JVM's default locale in a constructor's `toLowerCase()`.
- Each write under an id walks its argument once more, and one with the new mark decodes it twice more. That has not been measured.

Two tests required "reused" of encrypted arguments that cannot be read, which was also what their true retries heard. They now require that none passes for a retry.

### Why it was taken out

A new tester had five finds within 30 minutes. Their programs are in the patch.

| Program | What happened | In 0.9.0 |
|---|---|---|
| `ReuseBesideConstantPassesAsSuccess` | `record Gold(long coins)` had a factory that may return a constant `ZERO`. A deposit of 500 under the id of one of 5 then heard "already applied", which the guide says to treat as a success | Says "reused" |
| `RetryAfterUpgradeLosesResult` | With an own codec, a set and any `transient` field, an unchanged build's retry across the upgrade got no result | Right |
| `TransientCatalogueIsWalkedByEachWrite` | Each write under an id walked a catalogue of 500,000 items behind a `transient` field: 453 ms against 23 | Right |
| `RetryWithTransientTimeLosesResult` | With an own codec, a map and a `transient` time, 17 of 20 true retries in one process got no result | Right |
| `RetryThroughOptionalFactoryIsCalledReused` | A true retry was still called reused if the factory returns an `Optional` | Wrong too |

It mended two rare wrong answers and made a common one. Which fields "the caller alone decides" was one more guess about users' code.
A design that needs none would have the caller say what makes two requests the same, as by giving a digest with the id. That changes the API, and was not tried.
