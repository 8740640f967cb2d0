package dev.leasehold.lab.member;

import dev.leasehold.lab.load.Write;
import java.io.Serializable;

/** A write for another member to send again under the same request id, as a player's retry. */
public record Repeat(Write write, long id, String requestId) implements Serializable {}
