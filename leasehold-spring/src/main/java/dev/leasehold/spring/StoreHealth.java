package dev.leasehold.spring;

import dev.leasehold.Leasehold;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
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
    builder
        .getClass()
        .getMethod("withDetail", String.class, Object.class)
        .invoke(builder, "storeStallMillis", stallMillis);
    return builder.getClass().getMethod("build").invoke(builder);
  }
}
