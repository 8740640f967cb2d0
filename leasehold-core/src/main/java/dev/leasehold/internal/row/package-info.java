/** What a store in another module reads of a row, without access to the package of receipts. */
package dev.leasehold.internal.row;
