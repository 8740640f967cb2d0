/**
 * What the cluster knows of the fields of each JSON table. A {@link SchemaEntry} lists those of
 * every build that has opened the table, and {@link EntryMerge} adds a build or refuses it. {@link
 * Defaults} and {@link Names} have its rules for missing fields and for aliases.
 */
package dev.leasehold.internal.schema;
