/**
 * What the cluster knows of the fields of each JSON table. A {@link SchemaEntry} lists those of
 * every build that has opened the table, and {@link EntryMerge} adds a build or refuses it. No
 * value needs its table's entry to be read.
 */
package dev.leasehold.internal.schema;
