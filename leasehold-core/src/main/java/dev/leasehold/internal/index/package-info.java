/**
 * What an index is, for every tier that keeps or asks one.
 *
 * <p>A {@code Definition} names a table's fields. An {@code EntryMaker} turns a stored value into
 * its entries, whose bytes sort as the fields do ({@code SortKeys}). A {@code Selection} is the
 * range of those bytes that a query asks for. {@code SortedEntries} keeps entries in memory.
 *
 * <p>An entry depends on nothing but a value's bytes, and stores make the entries themselves. So no
 * writer can fail to keep an index right. See journal/features/indexes.md.
 */
package dev.leasehold.internal.index;
