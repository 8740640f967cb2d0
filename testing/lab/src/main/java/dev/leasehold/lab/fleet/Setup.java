package dev.leasehold.lab.fleet;

import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.process.Build;
import java.util.List;

/**
 * How members' processes are started.
 *
 * @param build the one that they start on
 * @param tuned whether they get the lab's JVM options, and not just a heap size
 * @param audit whether they record when they served each key
 */
public record Setup(
    Connector connector, Build build, boolean tuned, boolean audit, List<String> jvmOptions) {}
