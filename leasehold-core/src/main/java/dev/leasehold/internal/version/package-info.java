/**
 * Declared versions. A {@link VersionMark} says in which version some bytes are, and a {@link
 * VersionedCodec} converts between versions by its {@link Step}s. The cluster keeps the {@link
 * Versions} of each {@link Subject}, and a member's {@link VersionUse} follows them. Nothing here
 * looks at a class's code. See journal/values/declared-versions.md.
 */
package dev.leasehold.internal.version;
