# The example's billing relay took a redirect for success

**Found by** a model-run test of the clients, in 0.9.1. Its program, `RedirectLosesPurchases`, builds the example itself and is not kept.

**How it showed.** Billing's front end answered 307 for a few seconds, and five of six confirmed purchases were never billed.

**Cause.** `RestClient` throws only from status 400 up, and its POST follows no redirect. The handler returned, so the consumer moved on.

**Fix.** `BillingRelay` throws unless the status is 2xx. That costs nothing.

**Test.** `BillingRelayTest.aRedirectDoesNotCountAsBilled`, with 302 and 307.
