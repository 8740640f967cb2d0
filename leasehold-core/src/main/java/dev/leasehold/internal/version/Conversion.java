package dev.leasehold.internal.version;

import org.jspecify.annotations.Nullable;

/**
 * What became of stored bytes on the way to another version.
 *
 * @param bytes null if there is no way
 * @param problem why there is none, or what the bytes have lost, or ""
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Conversion(byte @Nullable [] bytes, String problem) {}
