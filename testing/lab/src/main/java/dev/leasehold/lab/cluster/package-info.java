/** The servers that the lab starts, and how a member of Leasehold connects to them. */
package dev.leasehold.lab.cluster;
