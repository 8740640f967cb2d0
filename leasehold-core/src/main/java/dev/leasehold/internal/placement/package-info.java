/**
 * Where keys should be: which to take, to hand to another member, and to evict. No choice made here
 * can make an answer wrong.
 */
package dev.leasehold.internal.placement;
