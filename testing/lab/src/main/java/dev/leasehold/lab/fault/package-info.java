/**
 * Faults of servers and members. {@link dev.leasehold.lab.fault.Injector} inflicts them for the lab
 * and the audit alike.
 */
package dev.leasehold.lab.fault;
