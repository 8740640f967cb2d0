# Sixteen kinds of due timer stopped all timers

**Found by** a model-run test of the clients, on 0.11.0.

**How it showed.** A lone service with five commands on four tables was restarted while their timers fell due. No timer ran again, `keepFor` timed out, and every probe said healthy (`RestartStopsAllTimers`).
Two running instances stopped likewise after the coordinator's restart, if another service with 20 kinds was down (`ElectionStopsHealthyTimers`).

**Cause.** A deadlock. A runner asks who can run each pair of command and table that it lacks. The coordinator refuses that as busy until it has had offers for 2 s.
Refusals narrow the member's window to 16 calls, and a refused call keeps its place. So 16 questions kept out the member's next offer, its last one aged out, and the answer stayed "busy".

**Fix.** The question is a parked call, which takes no place in the window. The two other calls through that window, the offer and `UseHistory`, wait for nothing that passes through it.
Sending every refused call to the back of the line was not tried: it would change how all groups behave under overload.

**Cost.** A question that is lost on a connection which stays open is repeated after 1 to 4 s, where it was 0.2 s.

**Test.** `ManyKindsOfTimerTest`, which fails without the fix, and both programs.
