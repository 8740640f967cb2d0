# An old build's transfer ran at the wrong key until its timeout

A transaction ran at the first of its keys that had lately gone to a newer build. If that one had come back, and the field was now in the other key, each try handed over the other and ran at the first
again: 10 of 10 transfers timed out. It now runs at the key that was handed over last. `AddedFieldTest.aTransferRunsAtTheKeyThatWasHandedOverLast` times out without that.
