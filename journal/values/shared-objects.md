# Objects that decoding has not made

A factory may return a constant, and a constructor may put a static list in a field. Decoding [filled both](../bugs/decoding-writes-into-constants.md), and so mixed players' values.
Release 0.9.1 has stored such values, correctly, and they must still read. Only the chosen options were built; the others were weighed against the code.

## How to tell that an object is shared

| Option | Verdict |
|---|---|
| Refuse every class with a factory and further fields | Most factories make new objects, and their tables would stop |
| Prove from the class files that a factory returns what it makes | One more analysis with holes, such as an enum's fields or a cache in another jar |
| Remember the objects that earlier readings got | The first reading has done the harm by then |
| Copy whatever a factory returns | A listener or an inner object still refers to the original, so sound classes would change |
| **Run the creator twice, and compare identities** | Chosen. It needs no class file, and also works where Jackson reads the object |

The twin gets copies of the arguments, and the object that is used gets the stored ones, once. The first version gave both the same arguments, since a factory may choose its constant by an argument's identity,
and I took creators that change their arguments for too rare to matter. [That lost data](../bugs/twin-took-the-arguments.md) within half an hour of testing.
A factory or a builder that takes every field runs again only if a field has to be put back.

## What a value reads as, if the shared object has another state

| Option | Verdict |
|---|---|
| The read fails | After a new price no old player could log in |
| The shared object, as for an enum's constant | Ada's 500 gems would read as `EMPTY`'s 0. Nothing tells a price from a count that `withCount` has set on a prototype |
| **A copy with the stored state** | Chosen. `@Retired` on the field asks for the shared object instead |

The copy is made without a constructor, as serialization does it. It is shallow if decoding only assigns fields. With setters it is deep, since `items.clear(); items.addAll(given)` would reach the constant's list.
A copy that differs from its original in any field fails the read.

A plain Kotlin `object` equals no copy, so `when` would miss it. The first idea was to take its `val`s for the build's constants and drop what is stored. That loses data in one deploy: a new build turns the `object` into a class and stores a price
for each player, and the old build writes its constant over it. So such a value reads as the singleton, and cannot be written until that is a `data object` or lists the field in `@Retired`.

With other `var`s, 0.10.0 failed the read. [It now gives a copy](../bugs/kotlin-object-with-vars.md).

## What it does not cover

- The application's own constructor or setter may write to a static object.
- A factory that hands out shared objects in turn, as a pool does, looks like one that makes them (`PoolsObjectsAreFilled`). No number of runs tells: a pool that fills itself as it goes
  does for its first n calls exactly what a factory does that notes each new object in a registry. The first needs a copy filled, and the second the object itself.
- So does one that chooses its constant by an argument's identity and also changes its arguments. [Any other is found](../bugs/constant-chosen-by-identity.md).
- In a merge within a merge, a shared default is found only if the inner class's constructor without arguments chooses it too.
