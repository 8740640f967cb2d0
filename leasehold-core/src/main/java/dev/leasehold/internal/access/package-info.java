/** The tokens of HTTP clients, which the command line changes and the HTTP module reads. */
package dev.leasehold.internal.access;
