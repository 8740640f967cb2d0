/**
 * What the class files of an application's stored classes prove about their code.
 *
 * <p>{@code Flow} follows the data through one method, and {@code Construction} through all the
 * code that decoding runs on one object. The question is always whether something comes from
 * <i>outside</i> the value: a clock, a random number, or a static field that can change. Code that
 * cannot be seen into counts as outside.
 */
package dev.leasehold.internal.codec.code;
