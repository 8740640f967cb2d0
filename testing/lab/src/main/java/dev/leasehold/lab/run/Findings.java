package dev.leasehold.lab.run;

import dev.leasehold.lab.history.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the checks after a run found.
 *
 * @param unservedKeys how many keys did not serve again once the faults had stopped
 * @param missedBars what else fails the run
 */
record Findings(Verdict verdict, long unservedKeys, List<String> missedBars) {
  boolean passed() {
    return verdict.violations() == 0 && unservedKeys == 0 && missedBars.isEmpty();
  }

  Map<String, Object> fields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("violations", verdict.violations());
    fields.put("operations_checked", verdict.operationsChecked());
    fields.put("tenures_checked", verdict.tenuresChecked());
    fields.put("store_events_checked", verdict.storeEventsChecked());
    fields.put("unserved_keys", unservedKeys);
    fields.put("missed_bars", missedBars);
    return fields;
  }

  String report() {
    return verdict.report()
        + (unservedKeys == 0 ? "" : "\n" + unservedKeys + " keys did not serve again.")
        + missedBars.stream().map(why -> "\n" + why).collect(Collectors.joining());
  }
}
