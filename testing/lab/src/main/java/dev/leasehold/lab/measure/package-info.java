/** Latencies, counters and costs, from a member's threads to the figures of a run. */
package dev.leasehold.lab.measure;
