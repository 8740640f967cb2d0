/** One host's members as the lab sees them: their processes, their orders and their reports. */
package dev.leasehold.lab.fleet;
