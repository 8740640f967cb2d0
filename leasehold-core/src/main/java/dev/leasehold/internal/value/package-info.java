/**
 * A key's state as bytes ({@code Value}), and running an application's code on scratch copies of
 * some keys ({@code Logic}, {@code ScratchCells}, {@code Effect}). Every value, argument and result
 * is encoded here, and decoded again before it can be committed.
 */
package dev.leasehold.internal.value;
