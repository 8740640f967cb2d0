/** The systems that Leasehold is compared with, as backends of the same load. */
package dev.leasehold.lab.peers;
