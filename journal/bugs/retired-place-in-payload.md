# A timer failed for good after its array's last place was retired

**Found by** a model-run test of 0.10.0, with `RetiredPlaceStrandsTimer`.

**Cause.** The check looked for the place's number among the retired names.

**Fix.** The legend has the writer's name for each place, so that is compared.

**Test.** `LegendTest.aRetiredPlaceIsDropped`. **Cost.** None.
