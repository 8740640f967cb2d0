/**
 * Leased read copies, for keys that many members read and hardly anyone writes.
 *
 * <p>A reader may show its copy for a short lease, counted from when it asked for it, and renews
 * all its copies from one owner in one message. The owner counts the same lease from when it
 * answered, and grants none that outlasts its own. Before it writes, lends or gives up the key, it
 * revokes every copy, and waits until each reader has confirmed that or its lease has ended.
 */
package dev.leasehold.internal.copy;
