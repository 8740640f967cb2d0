/** The commands that start a cluster, offer load, check it and print the figures. */
package dev.leasehold.lab.run;
