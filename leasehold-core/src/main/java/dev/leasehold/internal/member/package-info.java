/**
 * What every part of a member's engine works with: its {@link
 * dev.leasehold.internal.member.Context}, its timers and their {@link
 * dev.leasehold.internal.member.Tuning}, its budgets of bytes, and the thread for code that must
 * not run on the engine's.
 */
package dev.leasehold.internal.member;
