# The last second of an id's retention

A review noted that `IssueTimes.earliest` calls a caller's id too old up to a second before the retention ends. It was left as it is.

A retry may carry its time rounded to whole seconds, so the first try's may be up to 999 ms earlier. If a receipt is found, the retry gets its outcome, whatever `earliest` says (`Finding.of`). So every retry within the retention of a try that ran gets the first outcome, as P6 promises.
The early answer comes only when there is no receipt, and one with the earlier time could have been dropped. "Unknown, and too old" is then true, and running the request could run it twice.

Both stores could keep receipts a second longer than the retention. That would only let an order that never ran start in the last second of its day.
