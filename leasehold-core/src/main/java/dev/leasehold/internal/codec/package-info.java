/**
 * The plain codecs, and what can be learned of a decoded object by walking it, whichever codec made
 * it: whether it behaves as what was written ({@code Comparison}), whether it can be shared ({@code
 * Immutability}), what it takes of the heap ({@code HeapSize}), and a digest that is the same in
 * every JVM ({@code Digest}). All of them see a class through its {@code Structure}.
 */
package dev.leasehold.internal.codec;
