package dev.leasehold.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Another build of your service, such as the one in production, which runs in a test beside the
 * present one. Its classes may have the same names as today's. Whatever its files lack, such as
 * Leasehold and Jackson, it shares with the test.
 *
 * <pre>{@code
 * interface Bank { long earn(String player, long gold); }
 *
 * try (Build released = Build.of(Path.of("game-1.4.jar"))) {
 *   Bank old = released.create(Bank.class, "game.Shop", cluster.builder());
 *   old.earn("ada", 5);
 * }
 * }</pre>
 */
public final class Build implements AutoCloseable {
  private final OwnClassesFirst classes;

  private Build(URL[] files) {
    classes = new OwnClassesFirst(files);
  }

  /** Takes the jars or folders of the service's own classes, without its libraries. */
  public static Build of(Path... classPath) {
    return new Build(Stream.of(classPath).map(Build::urlOf).toArray(URL[]::new));
  }

  private static URL urlOf(Path file) {
    try {
      if (!Files.exists(file)) {
        throw new IllegalArgumentException("There is no jar or folder " + file.toAbsolutePath());
      }
      return file.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /**
   * Makes an object of one of this build's classes, and returns it behind an interface of the test.
   * The class need not implement that: each call goes to its method of the same name and parameter
   * types. So pass and return only classes that the builds share.
   *
   * @param arguments of its constructor
   * @throws IllegalArgumentException if this build lacks the class, the constructor or a method
   */
  public <T> T create(Class<T> face, String className, Object... arguments) {
    try {
      Class<?> type = classes.loadClass(className);
      if (!classes.equals(type.getClassLoader())) {
        throw new ClassNotFoundException(className);
      }
      Object made = construct(type, arguments);
      return face.cast(
          Proxy.newProxyInstance(
              face.getClassLoader(),
              new Class<?>[] {face},
              (proxy, method, given) -> call(made, method, given)));
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof RuntimeException thrown
          ? thrown
          : new IllegalStateException(className + " could not be made", e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("That build cannot make a " + className + ": " + e, e);
    }
  }

  private static Object construct(Class<?> type, Object[] arguments)
      throws ReflectiveOperationException {
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      try {
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
      } catch (IllegalArgumentException takesOthers) {
        // The next may fit.
      }
    }
    throw new NoSuchMethodException("no constructor takes these arguments");
  }

  private static @Nullable Object call(Object target, Method wanted, Object @Nullable [] given)
      throws Throwable {
    for (Class<?> type = target.getClass(); type != null; type = type.getSuperclass()) {
      try {
        Method method = type.getDeclaredMethod(wanted.getName(), wanted.getParameterTypes());
        method.setAccessible(true);
        return method.invoke(target, given);
      } catch (NoSuchMethodException notAtThisLevel) {
        // Its parent may have it.
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }
    throw new IllegalArgumentException(
        target.getClass().getName() + " has no method like " + wanted);
  }

  /** Closes its files. Stop its members first. */
  @Override
  public void close() {
    try {
      classes.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class OwnClassesFirst extends URLClassLoader {
    OwnClassesFirst(URL[] files) {
      super(files, Thread.currentThread().getContextClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      synchronized (getClassLoadingLock(name)) {
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
          return loaded;
        }
        return findResource(name.replace('.', '/') + ".class") != null
            ? findClass(name)
            : super.loadClass(name, resolve);
      }
    }

    /** The JSON codec reads class files, and must get this build's. */
    @Override
    public @Nullable URL getResource(String name) {
      URL own = findResource(name);
      return own != null ? own : super.getResource(name);
    }
  }
}
