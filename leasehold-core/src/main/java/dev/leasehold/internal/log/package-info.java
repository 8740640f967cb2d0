/** Logs without making the caller wait. */
package dev.leasehold.internal.log;
