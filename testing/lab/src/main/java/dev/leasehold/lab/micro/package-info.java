/** Benchmarks of one part alone. */
package dev.leasehold.lab.micro;
