/**
 * The public interfaces' implementation. It checks and encodes a call on the caller's thread,
 * answers a read from the heap if it can, and else hands the call to the engine.
 */
package dev.leasehold.internal.api;
