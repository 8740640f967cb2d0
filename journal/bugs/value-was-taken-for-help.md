# A value was taken for a request for help

**Found by** a model-run test of the servers and their tools, in `PutOfDashValueSucceedsUnwritten`. It broke D16.

**How it showed.** `put name/ada -hawk-` printed its help, wrote nothing and exited with 0.

**Cause.** picocli reads such a word as several short options. Every command inherits `-h`, and a request for help hides all other complaints.

**Fix.** Short options cannot be joined, in any command. That left the values `-h` and `--help` themselves, so help beside an argument now exits with 2, and says to put `--` first.

**Cost.** `leasehold get KEY --help` still prints the help, but as an error.

**Test.** `HelpTest`, which tries every command.
