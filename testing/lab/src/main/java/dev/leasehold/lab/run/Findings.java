package dev.leasehold.lab.run;

import dev.leasehold.lab.history.Verdict;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What the checks after a run found.
 *
 * @param unservedKeys how many keys did not serve again once the faults had stopped
 */
record Findings(Verdict verdict, long unservedKeys) {
  boolean passed() {
    return verdict.violations() == 0 && unservedKeys == 0;
  }

  Map<String, Object> fields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("violations", verdict.violations());
    fields.put("operations_checked", verdict.operationsChecked());
    fields.put("tenures_checked", verdict.tenuresChecked());
    fields.put("store_events_checked", verdict.storeEventsChecked());
    fields.put("unserved_keys", unservedKeys);
    return fields;
  }

  String report() {
    return verdict.report()
        + (unservedKeys == 0 ? "" : "\n" + unservedKeys + " keys did not serve again.");
  }
}
