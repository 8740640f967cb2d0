# The exception retries its own write

## The problem

After `OutcomeUnknownException` the safe retry needed the caller to write the call a second time, with `e.requestId()`. The obvious retry, running the same line again, applies twice.
The default timeout is as long as a lease, so one crash of an owner invites it. A review of 0.11.1 ranked this second among the losses that ordinary use meets.

## Options

| Option | Verdict |
|---|---|
| Retry inside the library until the outcome is known | That is only a longer timeout. Some call still ends as unknown |
| Require an id for every write | Each write would pay a look-up in the store, and a caller can still make a new id for each try |
| The exception keeps a lambda that calls the API again | It would encode the caller's objects again, which may have changed since |
| **The exception keeps the encoded write** | Chosen. `PreparedWrite` replaces the lambda that made the engine's call, so a write allocates no further object |

`retry()` is generic in its result, and unchecked, because an exception cannot have a type parameter. It makes one try, so the caller keeps its own deadline and pauses.

## What was not obvious

- The first try's stamp says that the id is new, which lets an owner skip the store. The retry must say that it was supplied, or it runs again once the receipt has left the key's row.
- Under a caller's id, a retry that met overload threw `NotAppliedException`. That is true of the try, and reads as true of the order. `retry()` answers "unknown" again.
- `History.restore` can first end a field's hold, which is a write to the table's entry. Its unknown outcome would have carried a retry that restores nothing, so it is now "not applied".
- `putAll` gives up with puts that it never tried. They get ids at that moment, so that calling `retry()` twice on one exception writes each key once.

## What stays

Running the line again with no id still applies twice. No library can tell that from a second order.
