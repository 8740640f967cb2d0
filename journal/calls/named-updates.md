# An update under an id says what it does

## The problem

A review of 0.11.1 ran two `update` calls on one player under one order's id: one took 30 gold, and the next gave a sword. The second returned normally, with the first one's
result, and did nothing. A receipt keeps what its call was asked, and an `update` had nothing to keep but its key. This was in the known issues, but it needs no fault and no odd class.

## Options

| Option | Verdict |
|---|---|
| Compare the lambda's class | Its name has an address in it, and differs in each JVM. A retry from another process would be refused |
| Compare the lambda's bytecode | A later build's retry would be refused after any edit, and the analysis of bytecode is frozen |
| Compare what the lambda has captured | A guess both ways. A true retry that captures the time, a logger or a counter is refused, and two functions that capture nothing pass for each other |
| Run the function again, and compare the results | The value that it first ran on is gone |
| Keep the old call, and answer each repeat with `UnverifiedRetryException` | Safe, and it still compiles. But a sound program would learn of the change in production, at its first retry after a crash |
| **The caller gives a text that stands for the function** | Chosen. The old form is removed, so the compiler finds each call that needs one |

The text is the call's one argument, under the codec of strings. So the receipt's format, the owner and the protocol are unchanged, and only a digest of it is stored.

## Earlier receipts

A receipt of an earlier release has no text. Compared as usual it would be "another request", and a true retry across the upgrade would be told that its id was reused.
`RetryCheck` therefore also asks whether the receipt is that of an unnamed update of the key, and then answers "cannot be compared": `UnverifiedRetryException`.
`EarlierUpdateTest` has the bytes that 0.11.1 made.

## What stays

- The text is the caller's word. Two functions with one text under one id still pass for each other, as do two commands with one name and argument. The Javadoc says to put every captured value in it.
- The receipt of a call with no id has no arguments, so any call under the id of its `OutcomeUnknownException` passes for its retry. [`retry()`](retry-from-the-exception.md) leaves no room for that mistake.
- The other writes were checked for the same gap. Each compares all that its caller gave: the value, both values, the argument, the timer's name, or the state to restore.
