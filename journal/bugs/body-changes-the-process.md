# One refused request made a member store a computed getter

**Found by** a model-run test of the HTTP clients. `OneBodyMakesKeysUnwritable` shows it. A body named `"vip":false`, which the class only computes, and was refused with 412. From then on the member stored `vip` in every value. Once the getter's result had changed, no member could write those keys.

**Cause.** A process learns from stored bytes: a getter or a default that it finds stored is written from then on, since a newer build may need it. A client's body went through the same reading. A second case turned up beside it. An application's codec that wraps a JSON codec, and does not say `keepsUnknownFields`, let one unknown field in a body stop all writes of that class until a restart.

**Fix.** `OutsideBytes.read` is the one way to decode what a client or a file sends. While it runs, the process notes nothing. It is a state of the thread, because an application's codec may stand between the caller and the JSON codec. HTTP refuses a computed getter's name as it does any other that the class would not store.

**Tests.** `OutsideBytesTest`, whose three cases failed before, and the program.

**Cost.** Two look-ups of a thread's variables for each body. A client that sends a computed getter with a result other than false, zero or empty now gets 400.
