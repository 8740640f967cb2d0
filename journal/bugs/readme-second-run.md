# The README's program threw on its second run

**Found by** a model-run test of the guards, with `ReadmeHelloFailsSecondTime`.

**Cause.** It paired the fixed name `order-1` with the present time. The second run reused the name with another time, which is rightly refused. Users copy this program.

**Fix.** Each run is a new order with a new name, and its retry uses the same id.

**Test.** `ManualTest` now runs the program twice on one cluster. It failed with `RequestIdReusedException` before the fix.
