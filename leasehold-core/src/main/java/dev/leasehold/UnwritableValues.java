package dev.leasehold;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one member that have ended in a {@link CodecException}, or with one as their cause.
 * After a deploy, a rollback or a repair, that is as a rule a field which this build does not know.
 *
 * @param writes how many have, since the member started
 * @param lastReason the last one's message, which names the key at fault; null if there was none
 * @param lastAt when that was
 */
public record UnwritableValues(
    long writes, @Nullable String lastReason, @Nullable Instant lastAt) {}
