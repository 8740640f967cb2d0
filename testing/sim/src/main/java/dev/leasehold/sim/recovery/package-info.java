/**
 * The simulation of whole servers whose disks come back old or empty, and of the operator who puts
 * that right. Start with {@link dev.leasehold.sim.recovery.Recovery}.
 */
package dev.leasehold.sim.recovery;
