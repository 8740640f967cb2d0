# Reading users' class files

The [codec](stored-state.md) must know whether a stored getter, or the code that fills a field, takes anything from outside the value.
Running the code cannot show it: `LocalDate.now()` is a constant until midnight.

## How much to prove

| Option | Result |
|---|---|
| Recognise getters that only return a field, and refuse the rest | The study's prototype, 100 dense lines. It refuses lazy getters, locks, `lateinit` and `by lazy`, and 2.6% of the generated classes |
| Ask whether a whole method reaches a clock | One `UUID.randomUUID()` in a constructor would condemn every field beside it |
| **Follow the data within the object's own methods, and summarise all other calls** | None of 12,904 generated cases is refused. It also tells a constant default from one that another field gives, which a table's entry needs |

The analysis ignores the order of instructions, so it errs towards "outside". The JDK, Kotlin's library and Guava are judged by a list of contracts, and any class not on it counts as outside.
It does not see the default locale in `String.format`, the order of a hash set, or an override of a method that is called on another object. A getter that depends on one of those fails its read, as before.

## Which library

| Option | Result |
|---|---|
| A reader of our own | No dependency, and no data flow |
| `java.lang.classfile` | Needs JDK 24. The library runs on 17 |
| ASM, shaded (not built) | No conflict, but the tests would run other classes than the jar has, and the module descriptor would need rebuilding |
| **ASM as a dependency** | It has module descriptors, and keeps its API |

A service often has its own ASM, and Maven then mixes versions. I assumed that any ASM 9 would do. With `asm-analysis` 9.10.1 beside `asm` 9.2, no codec could be made: it calls a method that 9.2 lacks.
`asm-analysis` 9.5 passes the value tests beside 9.0 and 9.10.1, and CI runs both.

ASM rejects a class file whose version it does not know, which would refuse every bean on each new JDK. The version is therefore overwritten before parsing. A file that still cannot be parsed counts as one that is missing,
and `@Stored` then says what is meant.
