package dev.leasehold.sim.recovery;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.replication.CommandNode;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A command's node. While the command waits, the world runs. */
final class OperatorNode implements CommandNode {
  private final World world;
  private final Node node;

  OperatorNode(Site site) {
    this.world = site.world;
    this.node = new Node(world, site.network, site.operator, site.newCaller(site.operator));
  }

  @Override
  public Env env() {
    return node;
  }

  @Override
  public void start(Actor actor) {
    node.start(actor);
  }

  @Override
  public boolean await(CompletableFuture<?> answer, Duration limit) {
    return world.runUntil(answer::isDone, limit.toNanos());
  }

  @Override
  public void close() {
    node.kill();
  }
}
