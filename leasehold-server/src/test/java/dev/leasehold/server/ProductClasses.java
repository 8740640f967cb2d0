package dev.leasehold.server;

import dev.leasehold.internal.wire.Message;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the classes of the library and the servers, so that a test need not list them. */
final class ProductClasses {
  private ProductClasses() {}

  static List<Class<?>> all() throws Exception {
    List<Class<?>> classes = new ArrayList<>();
    add(Message.class, classes);
    add(Main.class, classes);
    return classes;
  }

  /** Returns each static reader of messages, under its class's name. */
  static Map<String, Message.Reader> readers() throws Exception {
    Map<String, Message.Reader> readers = new TreeMap<>();
    for (Class<?> type : all()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getType() == Message.Reader.class && Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          readers.merge(type.getSimpleName(), (Message.Reader) field.get(null), Message.Reader::or);
        }
      }
    }
    return readers;
  }

  private static void add(Class<?> module, List<Class<?>> classes) throws Exception {
    Path location = Path.of(module.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (FileSystem jar = Files.isDirectory(location) ? null : FileSystems.newFileSystem(location);
        Stream<Path> files = Files.walk(jar == null ? location : jar.getPath("/"))) {
      for (Path file : files.toList()) {
        String path = file.toString().replaceAll("[/\\\\]", ".");
        if (path.contains("dev.leasehold.") && path.endsWith(".class")) {
          String name = path.substring(path.lastIndexOf("dev.leasehold."), path.lastIndexOf('.'));
          classes.add(Class.forName(name, false, Main.class.getClassLoader()));
        }
      }
    }
  }
}
