/**
 * The workloads: which keys there are, and which operations each member draws. Every backend gets
 * the same.
 */
package dev.leasehold.lab.load;
