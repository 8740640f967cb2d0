/**
 * What a member knows of the others: which are slow or silent, their clocks, and guesses at who
 * owns a key.
 */
package dev.leasehold.internal.cluster;
