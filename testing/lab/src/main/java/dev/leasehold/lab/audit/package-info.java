/**
 * Runs the audit on the lab's processes, servers and faults. What its members do, what they record
 * and how that is checked are in the audit's own module, which shares no code with the lab's
 * checker.
 */
package dev.leasehold.lab.audit;
