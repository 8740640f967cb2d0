/** Child processes: their builds and options, what they use, and how none outlives the lab. */
package dev.leasehold.lab.process;
