# The manual's note for Kubernetes did not hold coordinators back

**Found by** a model-run test of the fixes to the servers, with `DocumentedNoteStopsCoordinator`, in 3 runs of 3.

**How it showed.** With a `cluster.properties.started` written as docs/deploying.md said, coordinators on empty folders began again. Their true folders then did not serve.

**Cause.** The fix that holds empty coordinators back needs a line with their generation. Servers write it themselves, but not into a ConfigMap, and that page still named only the shards' lines.

**Fix.** The page names both. No code changed, so there is no new test; `LostGroupTest` covers the note with that line, which is also the program's control.
