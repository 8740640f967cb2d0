package dev.leasehold.internal.codec.json;

/**
 * A field that only other builds have.
 *
 * @param json what it holds until one of them sets it
 * @param written this build adds it to each object that it writes
 */
public record Guest(String json, boolean written) {}
