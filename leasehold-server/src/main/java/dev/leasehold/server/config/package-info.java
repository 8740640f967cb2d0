/**
 * The cluster file, and the replica groups that follow from it. The file lists the servers. Which
 * group has which keys is the coordinator's to say, once the shape has changed.
 */
package dev.leasehold.server.config;
