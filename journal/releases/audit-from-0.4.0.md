# Why an audit that starts on 0.4.0 reports violations

`audit --upgrade-from` a checkout of 0.4.0 reports hundreds of requests that ran twice. The audit rounds the time in half of its retries, and 0.4.0 promised to recognise only the exact time. A model-run check of 120 s runs on the bundled store:

| From | Violations |
|---|---|
| 0.4.0, with rounding taken out of a copy of the audit; two seeds | None |
| 0.4.0, with rounding, and the times logged | 1,417, each tied to tries with differing times: 1,410 by a script, the rest by reading |
| 0.4.1, 0.6.0 | None |
| 0.5.0 | One call of 3.52 s against the allowed 3.5, on an overloaded machine; none in a second run |

The records name no owner, so it is not shown that a process of 0.4.0 decided each. A patch that holds the rounding back during such an upgrade worked, and was left out: it is code for one old release alone. The changelog has the step for operators.
