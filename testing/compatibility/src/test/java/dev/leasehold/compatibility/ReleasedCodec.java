package dev.leasehold.compatibility;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The JSON codec of one build of the library, which may be in a class loader of its own. */
record ReleasedCodec(ClassLoader library, Object codec) {
  /** A decoded value, and whether this build may write it. */
  record Reading(Object value, boolean whole) {}

  /**
   * Loads a release's own classes. It shares Jackson with this build, and so the test's classes.
   */
  static URLClassLoader load(String classPath) throws IOException {
    List<URL> jars = new ArrayList<>();
    for (String jar : classPath.split(File.pathSeparator, -1)) {
      jars.add(Path.of(jar).toUri().toURL());
    }
    return new URLClassLoader(jars.toArray(URL[]::new), ReleasedCodec.class.getClassLoader()) {
      @Override
      protected synchronized Class<?> loadClass(String name, boolean resolve)
          throws ClassNotFoundException {
        if (!name.startsWith("dev.leasehold.")) {
          return super.loadClass(name, resolve);
        }
        Class<?> known = findLoadedClass(name);
        return known != null ? known : findClass(name);
      }
    };
  }

  static ReleasedCodec of(ClassLoader library, ObjectMapper mapper, Class<?> type) {
    return new ReleasedCodec(
        library, call(library, "codec.json.JsonCodec", "of", null, mapper, type));
  }

  /** Returns the bytes of a checked write. */
  byte[] write(Object value) {
    return (byte[]) call(library, "value.Value", "bytes", encode(value));
  }

  Reading read(byte[] bytes) {
    Object reading = call(library, "codec.Schema", "read", codec, bytes, false);
    return new Reading(
        call(library, "codec.Schema$Reading", "value", reading),
        call(library, "codec.Schema$Reading", "unknown", reading) == null);
  }

  /** Returns the fingerprint of a request that has a value as its argument. */
  long fingerprint(Object value) throws ReflectiveOperationException {
    Constructor<?> maker =
        library.loadClass("dev.leasehold.internal.api.Arguments").getDeclaredConstructors()[0];
    maker.setAccessible(true);
    List<Object> values = List.of(encode(value));
    if (maker.getParameterCount() == 4) {
      Object released = maker.newInstance("buy", List.of(), codec, values);
      return (Long) call(library, "api.Arguments", "fingerprint", released);
    }
    Object arguments = maker.newInstance("buy", List.of(), codec, values, List.of());
    Object id =
        library
            .loadClass("dev.leasehold.RequestId")
            .getMethod("parse", String.class)
            .invoke(null, "order@2027-01-01T00:00:00Z");
    Object stamp = call(library, "api.Arguments", "stamp", arguments, id);
    return (Long) call(library, "peer.Stamp", "fingerprint", stamp);
  }

  /** Returns a table's entry once this build has opened the table. */
  byte[] open(byte[] entry) throws ReflectiveOperationException {
    Object schema =
        library
            .loadClass("dev.leasehold.internal.schema.TableSchema")
            .getConstructor(String.class, codec.getClass())
            .newInstance("t", codec);
    Object before = call(library, "schema.SchemaEntry", "of", null, (Object) entry);
    Object after = call(library, "schema.TableSchema", "addedTo", schema, before);
    return (byte[]) call(library, "schema.SchemaEntry", "toBytes", after);
  }

  /** Returns a value as an event's bytes, with a legend if the release has them. */
  byte[] seal(Object value) {
    Object sealed =
        hasLegends()
            ? call(library, "schema.PayloadType", "withLegend", null, codec, encode(value))
            : encode(value);
    return (byte[]) call(library, "value.Value", "bytes", sealed);
  }

  Object unseal(byte[] event) throws ReflectiveOperationException {
    if (!hasLegends()) {
      return read(event).value();
    }
    Object schemas =
        library
            .loadClass("dev.leasehold.internal.schema.OpenSchemas")
            .getConstructor()
            .newInstance();
    Object payload = call(library, "value.Value", "of", null, (Object) event);
    return call(library, "schema.OpenSchemas", "read", schemas, codec, payload, null);
  }

  private boolean hasLegends() {
    return !(library instanceof URLClassLoader release)
        || release.findResource("dev/leasehold/internal/schema/Legend.class") != null;
  }

  private Object encode(Object value) {
    return call(library, "value.Value", "encode", null, codec, value);
  }

  private static Object call(
      ClassLoader library, String type, String name, Object target, Object... arguments) {
    try {
      Method method =
          Stream.of(library.loadClass("dev.leasehold.internal." + type).getDeclaredMethods())
              .filter(m -> m.getName().equals(name) && m.getParameterCount() == arguments.length)
              .findAny()
              .orElseThrow(() -> new NoSuchMethodException(name));
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof RuntimeException thrown) {
        throw thrown;
      }
      throw new LinkageError(name, e);
    }
  }
}
