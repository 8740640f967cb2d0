/** Where a member's futures complete, unless the user gives an executor. */
package dev.leasehold.internal.callback;
