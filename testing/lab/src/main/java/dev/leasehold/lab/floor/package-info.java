/**
 * The roofline for single ownership: its messages and syncs, and nothing else. Every key is at its
 * home, and a write goes to one leader that syncs it with either of two followers. There are no
 * leases, epochs, receipts or recovery, so it is a yardstick and no store.
 */
package dev.leasehold.lab.floor;
