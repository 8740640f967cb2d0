package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One member's store. Commits have a lane of their own, so a wave of claims delays no write. */
final class OpenStore implements Store {
  private final Lane<Commits.Pending> commits;
  private final Lane<Loads.Ask> loads;

  OpenStore(Session.Connector connector, UUID lineage, Duration retention, Executor engine) {
    Progress progress = new Progress();
    commits = new Lane<>("commits", new Session(connector, progress), new Commits(lineage), engine);
    loads =
        new Lane<>(
            "loads", new Session(connector, progress), new Loads(lineage, retention), engine);
  }

  @Override
  public Call claim(Key key, long epoch, Consumer<Claim> reply) {
    return loads.add(Loads.claim(key, epoch, reply));
  }

  @Override
  public Call commit(Commit commit, Consumer<Boolean> reply) {
    return commits.add(new Commits.Pending(commit, reply));
  }

  @Override
  public Call read(Key key, Consumer<Reading> reply) {
    return loads.add(Loads.read(key, reply));
  }

  @Override
  public Call findReceipt(Key key, RequestId id, Consumer<Lookup> reply) {
    return loads.add(Loads.lookUp(key, id, reply));
  }

  @Override
  public void flush() {
    commits.flush();
    loads.flush();
  }

  @Override
  public void close() {
    commits.close();
    loads.close();
  }
}
