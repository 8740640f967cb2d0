# Two members that misjudged the time

**A member whose clock was behind by more than the retention could not write.** It dated the ids that the library makes by its own clock, so the store took them for requests that it had forgotten.
They are now dated by the later of that clock and the coordinator's, which came with each renewal already. `LateClockTest` was a known issue until then.
At first the check for ids from the future still went by the machine's clock, so such a member refused the retry of its own unknown write. A model-run test found that.
The price: if most coordinators' clocks are ahead, so are the ids, as those of a member that is ahead always were. An id that the caller dates by the wrong clock still ends as unknown, since its date is part of it.

**A slow warm-up logged "not live".** A member is put together before it warms up, and its engine counted as idle from then. It now owes nothing before its first turn. `MemberProblemsTest` has the case.
