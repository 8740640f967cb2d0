# Following 0.12.0's manual as a newcomer

A model that had not seen the code built a small service from the README and the users' pages alone, at a08883de, and then ran it as its operator. It read the source only afterwards, to check its rewrites. No call gave a wrong answer, and no data was lost.

## What was tried

| Step | Result |
|---|---|
| `Hello.java` and `Game.java`, taken from the pages | Both printed what their comments say |
| `mvn install -DskipTests` into a new repository, and a project that depends on the jars | The project compiled at the first try. The install took 4 min 24 s on four busy cores |
| A purchase repeated under one request id, the id reused for another item, `outcomeOf`, and a trade | One charge, `RequestIdReusedException`, `APPLIED`, and the right gold on both sides |
| A ranking and an index, from Java and over HTTP, and the index from the command line | The right order |
| A purchase sent twice with curl | One charge |
| Gold moved into a wallet, with both builds running | Gems were refused before the switch. `migrate` waited for the old build, and the refused request then ran under its first key |
| `migrate --to 0` while a player had gems, `--to 1` again, and a build without the functions | The rollback named that player and exited with 3. The last build read the player |
| `backup`, and `restore` into six new servers from the archive, with heaps of 512 MiB | The player read back whole, and the index answered |
| The same backup restored into a second `cluster up` | The player read back whole |

Spring, PostgreSQL, TLS, timers, history, retiring a field and all faults were not tried. The rewrites in schemas.md, guide.md and deploying.md come from reading alone.

## What did not work as written

| Page | What happened | Change |
|---|---|---|
| indexes.md | The snippet passed `next()` on unchecked. With under 50 lots that is null, so the second page repeated the first | The snippet checks, and the text says that null starts over |
| http.md | The curl call got 400, because its argument was not that of the first service's `buy`, which has the same name and table | It sends that service's argument |
| http.md | `./leasehold run` cannot compile a program that serves HTTP, and the page did not name the package | It says both |
| README.md | The curl line follows a program that serves no HTTP | It says that the service must start the server |
| store.md | `backup --config cluster.properties` finds no such file after `cluster up`. The restore named `init` and `begin` with no link. Six servers from the archive take 18 GiB of heap at their start, which is too much for practice on one machine | It says to leave the option out, links to the set-up, and shows how to practise with `cluster up` |
| first-service.md | A project with only the named dependency gets SLF4J's warning, and no logs | It says to add a provider |

## What was hard to understand

- These were used before they were explained: a table's *view*, `DEPOSIT`, `isTooOld()`, the path `$.fame`, the functions *up* and *down*, the *cluster file*, *fence*, and the labels P14 and P15.
- In indexes.md, *member* meant a field of JSON, though everywhere else it is a process.
- A minus means highest first in an index, and lowest first in a ranking. Neither page said that they differ, nor that a ranking's first field must be a number.
- "Use the stored time, never the present" seemed to forbid the README's `Instant.now()`. It is a rule for retries.
- Step 4 of a migration, steps 2 and 4 of a rollback, and the rule about `not-run` after an unknown outcome each needed several readings.

The changed pages have fewer words in all than before.

## Left in the product

- `migrate` prints "Converted 1 values" and "1 values would lose a part".
- An HTTP argument with an unknown field gets "This member could not store all of a V0$Offer with the fields [kind]". It names the field, but does not say that the class lacks it.
