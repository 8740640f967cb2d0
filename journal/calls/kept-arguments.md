# A receipt keeps its argument

## The problem

A call under a used id is a retry or another request. [Digests of the argument and its form](argument-forms.md) told them apart, and twelve programs showed them wrong in both directions.
A digest can only be compared whole, and there was no neutral answer: "cannot tell" was `AlreadyAppliedException`, which counts as a success. So each patch moved the error to the other side.

## The design

**A third answer.** `UnverifiedRetryException` says that the id's first request took effect, and that this call did not run and may or may not be the same. Erring towards it costs a result, and tells no lie.

**The call in the receipt** (`KeptCall`). It has 64 bits of SHA-256 of the call's name and keys, 64 of the arguments' bytes, and the times to live. Unless the codec is a plain one, it also has a digest of the decoded objects,
and the arguments themselves up to 1 KiB. An owner answers from a receipt only if these bytes are equal. Otherwise the caller reads the receipt, decodes the first argument as it would a timer's, and compares (`RetryCheck`).

| The two calls | The later one is |
|---|---|
| Differ in name or keys | Reused |
| Have equal bytes in the same sense, or equal objects with nothing left out | A retry. If the time to live differs, unverified |
| Differ in a field that both builds have and that only the caller decides | Reused |
| Differ only in a field that one build lacks, that has another default or constructor, that its class fills by a setting, or that is `transient` and yet stored | Unverified |
| Have codecs of different formats, or an own codec whose code has changed | Unverified |
| Are over 1 KiB and differ | Reused if the form is the same, or has only gained a few fields. Otherwise unverified |

`AdjustedFields` comes from [the patch that 0.9.1 took out](../attempts/two-sided-proof.patch). Its guesses then ended in a false success, and now end in "unverified". Its rule on static factories [is gone](../bugs/factory-hid-reused-id.md).

## Options

| Option | Verdict |
|---|---|
| Keep every argument | 1,000 puts of 10 KB a second would take 860 GB for a day, from the moment of the upgrade |
| Put the argument into the receipt's result | No store would change, but an owner of 0.10.0 would return it to its caller |
| `OutcomeUnknownException` for "cannot tell" | It hides what is known, and programs would retry it for a day |
| A subclass of `RequestIdReusedException` | Programs would go on telling a true retry that it is a bug |
| Give the result if the shared fields are equal | A retry that gains `shop = "web"` and an order that gains `extra = 50` are the same event |
| Call another time to live reused | A deploy may change a view's, or give it one |
| Compare nothing of an `update`, since its function cannot be | Chosen at first, and [undone](../bugs/updates-life-not-compared.md) for the time to live |
| Decode the first bytes with a changed own codec | It may skip an added field, or read rubbish, and say nothing |
| Delete the digests of forms | Members of 0.9 and 0.10 read them in new receipts, and would say "already applied" to every reuse. Their receipts have nothing else. They are now one class, `ArgumentSums` |

## What it costs

- A receipt of a caller's id grows by 27 B for a plain codec, a `delete` or an `update`. With JSON, Protocol Buffers or an own codec it grows by 35 to 50 B, plus the argument if that is 1 KiB or less. Each key of a transaction has its own.
  Messages and the log grow likewise. The library's own ids cost nothing more.
- Each write under a caller's id decodes its argument once more, and takes two SHA-256 sums. That has not been measured.
- A true retry whose bytes differ, as through a cipher, waits for three more reads of the store.
- `delete` leaves a small value in the receipt of the `put` that wrote it. `erase` removes it.
- Some true retries that got their result are now unverified: one that sets an added field, one with another time to live, and one whose own codec writes other bytes for an object with a set `transient` field, if it is large or the codec has changed.

## What is left

- A receipt that 0.10.0 or earlier had a hand in has only its sums. Until it expires, another time to live, a key with the same `hashCode` or an ignored field beside a cipher can pass for a retry. So can any of these at an owner of those releases.
- A receipt of 0.8.0 or earlier does not say in which form it was made, so it can prove a retry, but no reuse of an argument that is not plain.
- Equal bytes of Protocol Buffers are a retry, even if a deploy has given them another meaning.
- Code outside the argument's constructors and setters counts as the caller's.
- The maps inside an `Any` are not sorted if an own codec wraps that of Protocol Buffers.
