/**
 * One replica's copy of an index, on its disk.
 *
 * <p>A {@code LayeredIndex} is a sorted {@code Base} of blocks, under an {@code Overlay} in memory
 * that has the keys written since. A key in the overlay hides its entry in the base, wherever that
 * is, so a write reads nothing. A {@code Merge} writes a new base once the overlay has grown. Bases
 * and overlays' journals are {@code Run}s of blocks on a {@code Shelf}.
 */
package dev.leasehold.server.index;
