/**
 * Watches. A watcher reads its key at the owner, and that read leaves an alarm there. The owner
 * rings it once, when the value changes or the key leaves, and the watcher then reads again. So
 * every state comes from a linearizable read, and an owner never sends faster than a watcher takes.
 * Now and then a watcher asks each owner whether its alarms still stand, in case a message or the
 * owner was lost. A key that nobody else uses is {@linkplain dev.leasehold.internal.key.Alarms
 * parked}.
 */
package dev.leasehold.internal.watch;
