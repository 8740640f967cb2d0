/** The record of every call, and the checker that shows that the answers in it were right. */
package dev.leasehold.lab.history;
