# An address was never dialled again

**Found by** a model-run test under stress, with `DialNeverEnds`. A member could start no thread for a second, while its shard restarted. All its writes failed from then on, and it was ready and live.

**Cause.** A peer is marked as being dialled until the dial reports its outcome. The look-up of a name needs a thread, and the `OutOfMemoryError` from starting one went past that report.

**Fix.** Whatever is thrown in a look-up, or on the way to it, is the dial's failure. The steps of a TLS handshake, which also need threads, now report an `Error` as their connection's failure too.

**Cost.** None.

**Test.** `NoThreadsTest`. Before the fix it waited in vain to hear of the failed dial.
