package dev.leasehold.internal.codec;

/** A codec whose fields go by numbers, so that every build can compare any build's bytes. */
public interface NumberedFields {
  /** Returns the same bytes for all encodings of one value. */
  byte[] canonical(byte[] bytes);

  /**
   * Returns the same value as a payload, whose bytes also say how its numbers are encoded. A build
   * that would take them otherwise cannot decode it.
   */
  byte[] withEncodings(byte[] bytes);

  /** Whether two values are the same, though one may have packed a list that the other has not. */
  boolean areEqual(byte[] one, byte[] other);

  /** Whether two values differ in a field that both have set. Any other, one build may lack. */
  boolean contradict(byte[] one, byte[] other);
}
