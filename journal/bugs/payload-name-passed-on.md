# A payload read in a new sense after a rename, or after its stored name had passed on

**Found by** a model-run test of 0.10.0, with `ReusedIdPaysOtherPrize`, `RenamedArgumentReadsInNewSense` and `KeptResultReadsInNewSense`. Timers paid gems for gold, and 30,000 for 300.

**Cause.** The check was lenient wherever the reader might be another service, which it guessed from the class's name. It noticed a stored name's new owner only while the old one remained beside it.
And a result that its key keeps had no legend, even if no entry covers that table.

**Fix.** A procedure's argument or result is always held to its writer's type. As in a table, a subtype's new class name must be declared. A constant may not take another's name in the code,
nor a field another's stored name. Only a JSON table keeps a result without a legend.

**Left.** For an event, nothing tells a renamed class from a consumer's own, so that stays lenient.

**Tests.** Two cases of `LegendTest`, and the third program. **Cost.** A timer waits after an undeclared rename of a subtype with an id of its own.
