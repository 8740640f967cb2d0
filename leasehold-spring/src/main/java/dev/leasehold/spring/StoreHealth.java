package dev.leasehold.spring;

import dev.leasehold.Leasehold;
import dev.leasehold.UnwritableValues;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import org.springframework.beans.factory.FactoryBean;
import org.springframework.beans.factory.ObjectProvider;

/**
 * Makes a health indicator that is down while the store does not answer the member. Spring Boot 3
 * and 4 have the same interface in different packages, so it is implemented by name.
 */
final class StoreHealth implements FactoryBean<Object> {
  static final String BOOT_3 = "org.springframework.boot.actuate.health.HealthIndicator";
  static final String BOOT_4 = "org.springframework.boot.health.contributor.HealthIndicator";

  /** Spring makes a factory early, to ask its type, so it must not need the member yet. */
  private final ObjectProvider<Leasehold> members;

  private final Class<?> indicator;

  StoreHealth(ObjectProvider<Leasehold> members, String indicator) throws ClassNotFoundException {
    this.members = members;
    this.indicator = Class.forName(indicator);
  }

  @Override
  public Class<?> getObjectType() {
    return indicator;
  }

  @Override
  public Object getObject() {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getDeclaringClass() == Object.class) {
            return method.getName().equals("equals") ? proxy == arguments[0] : method.invoke(this);
          }
          return method.isDefault()
              ? InvocationHandler.invokeDefault(proxy, method, arguments)
              : health(method.getReturnType());
        };
    return Proxy.newProxyInstance(indicator.getClassLoader(), new Class<?>[] {indicator}, handler);
  }

  private Object health(Class<?> type) throws ReflectiveOperationException {
    long stallMillis =
        members.stream().mapToLong(member -> member.stats().storeStallMillis()).max().orElse(0);
    Object builder = type.getMethod(stallMillis == 0 ? "up" : "down").invoke(null);
    Method withDetail = builder.getClass().getMethod("withDetail", String.class, Object.class);
    withDetail.invoke(builder, "storeStallMillis", stallMillis);
    List<String> problems = members.stream().flatMap(member -> member.problems().stream()).toList();
    if (!problems.isEmpty()) {
      withDetail.invoke(builder, "problems", problems);
    }
    // Every instance may refuse the same key, so that must not take them out of service.
    for (UnwritableValues unwritable : members.stream().map(Leasehold::unwritable).toList()) {
      if (unwritable.writes() > 0) {
        withDetail.invoke(builder, "unwritable", unwritable.writes());
        withDetail.invoke(
            builder, "lastUnwritable", unwritable.lastAt() + " " + unwritable.lastReason());
      }
    }
    return builder.getClass().getMethod("build").invoke(builder);
  }
}
