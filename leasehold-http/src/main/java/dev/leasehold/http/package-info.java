/** Serves a member to other languages. Start at {@link dev.leasehold.http.LeaseholdHttp}. */
package dev.leasehold.http;
