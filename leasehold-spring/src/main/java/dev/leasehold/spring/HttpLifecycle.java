package dev.leasehold.spring;

import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.http.HttpRanking;
import dev.leasehold.http.LeaseholdHttp;
import dev.leasehold.micrometer.HttpMeters;
import io.micrometer.core.instrument.MeterRegistry;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.context.SmartLifecycle;
import org.springframework.util.ClassUtils;

/**
 * Serves HTTP if the properties ask for it. It starts once the beans have opened their tables, and
 * stops before the member closes. No signature names the optional module, since Spring reads them.
 */
final class HttpLifecycle implements SmartLifecycle {
  private final LeaseholdProperties.@Nullable Http properties;
  private final ObjectProvider<Leasehold> members;
  private final ObjectProvider<Table<?>> views;
  private final BeanFactory beans;
  private volatile @Nullable Runnable closing;

  HttpLifecycle(
      LeaseholdProperties.@Nullable Http properties,
      ObjectProvider<Leasehold> members,
      ObjectProvider<Table<?>> views,
      BeanFactory beans) {
    this.beans = beans;
    this.properties = properties;
    this.members = members;
    this.views = views;
  }

  @Override
  public void start() {
    if (properties == null) {
      return;
    }
    if (!ClassUtils.isPresent("dev.leasehold.http.LeaseholdHttp", null)) {
      throw new StartFailure(
          "leasehold.http: add the dependency dev.leasehold:leasehold-http", null);
    }
    try {
      closing = Server.start(properties, members.getObject(), views, beans);
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new StartFailure("leasehold.http: " + e.getMessage(), e);
    }
  }

  @Override
  public void stop() {
    Runnable running = closing;
    closing = null;
    if (running != null) {
      running.run();
    }
  }

  @Override
  public boolean isRunning() {
    return closing != null;
  }

  private static final class Server {
    /** Returns what closes it. */
    static Runnable start(
        LeaseholdProperties.Http from,
        Leasehold member,
        Iterable<Table<?>> views,
        BeanFactory beans) {
      LeaseholdHttp.Builder to =
          LeaseholdHttp.builder(member, Settings.required("http.listen", from.listen()));
      Settings.setSecurity("http.", from.tls(), from.plaintext(), to::security);
      Settings.set("http.max-connections", from.maxConnections(), to::maxConnections);
      views.forEach(to::through);
      beans.getBeanProvider(HttpRanking.class).forEach(to::serve);
      if (ClassUtils.isPresent("io.micrometer.core.instrument.MeterRegistry", null)) {
        Meters.add(to, beans);
      }
      return to.start()::close;
    }
  }

  private static final class Meters {
    static void add(LeaseholdHttp.Builder to, BeanFactory beans) {
      beans
          .getBeanProvider(MeterRegistry.class)
          .ifUnique(registry -> to.onAnswer(new HttpMeters(registry)));
    }
  }
}
