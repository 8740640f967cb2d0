# Legends and spelt-out defaults broke payloads that 0.9.1 took

Model-run tests of 0.10.0 found each. Their programs are the tests, and failed before.

| Program | Cause | Fix |
|---|---|---|
| `SpeltOutDefaultStrandsTimer` | A default that does not survive its own JSON was spelt out | The payload is then written as in a table, and its legend has the default's digest |
| `SpeltOutDefaultsStrandTimer` | Spelt-out defaults counted against the limits | The same if one payload is too large. In a run's total they count as legends |
| `LegendCostsHistoryItsArgument` | History measured an argument with a fact for each unset field of each object | If it does not fit, those facts go. A build that lacks such a field then takes it for set |
| `LegendOfLargePayloadStopsMember` | Two million numbers each became an object, four times in a call | Only the elements that can have a fact are kept, and no large field is parsed to see whether it is unset |
| `TextEventLosesItsEnd` | A text that ended like a legend lost that end | Such an event gets an empty legend after it |

**Left.** An argument that fits history only without the rest of its legend is still left out. A payload of hundreds of thousands of objects is still parsed whole. `argument()` still cuts a text that ends like a legend.

**Cost.** An event or a timer whose class leaves out defaults is encoded once more.
