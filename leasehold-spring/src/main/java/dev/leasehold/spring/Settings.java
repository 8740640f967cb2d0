package dev.leasehold.spring;

import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.Security;
import dev.leasehold.postgres.PostgresStore;
import dev.leasehold.store.Store;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.util.ClassUtils;

/** Passes the properties to a builder. The builder checks them; a failure names its property. */
final class Settings {
  private Settings() {}

  static void apply(LeaseholdProperties from, BeanFactory beans, LeaseholdBuilder to) {
    set(
        "coordinators",
        required("coordinators", String.join(",", from.coordinators())),
        to::coordinators);
    set("listen", from.listen(), to::listen);
    set("advertise", from.advertise(), to::advertise);
    set("timeout", from.timeout(), to::timeout);
    set("start-timeout", from.startTimeout(), to::startTimeout);
    set("max-memory", from.maxMemory(), size -> to.maxMemoryBytes(size.toBytes()));
    set("max-in-flight", from.maxInFlight(), to::maxInFlight);
    set("move-policy", from.movePolicy(), to::movePolicy);
    set(
        "callback-executor",
        from.callbackExecutor(),
        name -> to.callbackExecutor(beans.getBean(name.strip(), Executor.class)));
    setSecurity("", from.tls(), from.plaintext(), to::security);
    set("postgres", from.postgres(), postgres -> to.store(store(postgres)));
  }

  /** {@code prefix} is what the properties' names have before "tls" and "plaintext". */
  static void setSecurity(
      String prefix,
      LeaseholdProperties.@Nullable Tls files,
      boolean plaintext,
      Consumer<Security> to) {
    if (plaintext) {
      if (files != null) {
        throw new StartFailure(
            "Set leasehold.%stls.* or leasehold.%splaintext, not both".formatted(prefix, prefix),
            null);
      }
      to.accept(Security.plaintext());
    }
    set(
        prefix + "tls",
        files,
        tls ->
            to.accept(
                Security.pem(
                    Path.of(required(prefix + "tls.certificate", tls.certificate())),
                    Path.of(required(prefix + "tls.key", tls.key())),
                    Path.of(required(prefix + "tls.authority", tls.authority())))));
  }

  private static Store.Provider store(LeaseholdProperties.Postgres postgres) {
    if (!ClassUtils.isPresent(
        "dev.leasehold.postgres.PostgresStore", Settings.class.getClassLoader())) {
      throw new IllegalArgumentException("add the dependency dev.leasehold:leasehold-postgres");
    }
    String url = required("postgres.url", postgres.url());
    return PostgresStore.at(url, postgres.username(), postgres.password())
        .durableWithout(postgres.durableWithout().toArray(String[]::new));
  }

  static String required(String property, @Nullable String value) {
    if (value == null || value.isBlank()) {
      throw new StartFailure("leasehold." + property + " is missing", null);
    }
    return value.strip();
  }

  static <T> void set(String property, @Nullable T value, Consumer<T> setter) {
    try {
      if (value != null) {
        setter.accept(value);
      }
    } catch (IllegalArgumentException | BeansException e) {
      throw new StartFailure("leasehold." + property + ": " + e.getMessage(), e);
    }
  }
}
