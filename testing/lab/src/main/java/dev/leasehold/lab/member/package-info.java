/**
 * What runs in a member's process: it takes orders from the lab, offers load and records each call.
 */
package dev.leasehold.lab.member;
