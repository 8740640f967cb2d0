package dev.leasehold.lab.cluster;

import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.lab.member.Watch;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/** Lets the lab watch a member of 0.3.0, whose internal types it is not compiled against. */
final class Release3Hooks {
  private static final ClassLoader LOADER = Release3Hooks.class.getClassLoader();

  private Release3Hooks() {}

  static boolean areInUse() {
    return LeaseholdBuilder.class
        .getProtectionDomain()
        .getCodeSource()
        .getLocation()
        .getPath()
        .endsWith("-0.3.0.jar");
  }

  static void install(LeaseholdBuilder builder, Watch watch) {
    try {
      Class<?> hooks = type("internal.runtime.Hooks");
      Object observer = observer(watch);
      InvocationHandler handler =
          (proxy, method, arguments) ->
              method.getName().equals("observer")
                  ? observer
                  : InvocationHandler.invokeDefault(proxy, method, arguments);
      LeaseholdBuilder.class.getMethod("hooks", hooks).invoke(builder, proxy(hooks, handler));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("These are not the jars of 0.3.0", e);
    }
  }

  private static Object observer(Watch watch) throws ReflectiveOperationException {
    Method name = type("store.Key").getMethod("name");
    Method member = type("internal.lease.Lease").getMethod("member");
    Method until = type("internal.lease.Lease").getMethod("untilNanos");
    Method id = type("internal.protocol.Member").getMethod("id");
    return proxy(
        type("internal.member.Observer"),
        (proxy, method, given) -> {
          switch (method.getName()) {
            case "serving" ->
                watch.serving((long) given[0], (String) name.invoke(given[1]), (long) given[2]);
            case "stopped" ->
                watch.stopped((long) given[0], (String) name.invoke(given[1]), (long) given[2]);
            case "renewed" ->
                watch.renewed(
                    (long) id.invoke(member.invoke(given[0])), (long) until.invoke(given[0]));
            default -> throw new UnsupportedOperationException(method.getName());
          }
          return null;
        });
  }

  private static Class<?> type(String name) throws ClassNotFoundException {
    return Class.forName("dev.leasehold." + name);
  }

  private static Object proxy(Class<?> type, InvocationHandler handler) {
    return Proxy.newProxyInstance(LOADER, new Class<?>[] {type}, handler);
  }
}
