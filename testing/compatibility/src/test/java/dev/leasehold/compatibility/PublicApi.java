package dev.leasehold.compatibility;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Lists what users can compile against, one declaration a line, as {@code javap} shows it. */
final class PublicApi {
  private static final String CLASS_FILES =
      "dev/leasehold/((store|http|postgres|protobuf|spring|micrometer|testkit)/)?[A-Z][^/]*\\.class";

  private PublicApi() {}

  /** Returns lines such as "dev.leasehold.Cell: public abstract V get()". */
  static Set<String> of(List<Path> jarsAndFolders) throws IOException {
    TreeSet<String> lines = new TreeSet<>();
    for (Path entry : jarsAndFolders) {
      if (Files.isDirectory(entry)) {
        add(entry, lines);
      } else {
        try (FileSystem jar = FileSystems.newFileSystem(entry)) {
          add(jar.getPath("/"), lines);
        }
      }
    }
    return lines;
  }

  private static void add(Path root, Set<String> lines) throws IOException {
    List<String> files;
    try (Stream<Path> all = Files.walk(root)) {
      files =
          all.filter(
                  file ->
                      root.relativize(file)
                          .toString()
                          .replace(File.separatorChar, '/')
                          .matches(CLASS_FILES))
              .map(file -> file.toUri().toString())
              .toList();
    }
    Map<String, List<String>> publicTypes = new HashMap<>();
    for (String shown :
        files.isEmpty() ? List.<String>of() : List.of(javap(files).split("(?m)^}\\R"))) {
      List<String> declarations =
          shown
              .lines()
              .filter(line -> line.endsWith(";") || line.endsWith("{"))
              .map(
                  line ->
                      line.replaceAll("[;{]$|\\bjava\\.lang\\.(?=[A-Z])|\\bsynchronized ", "")
                          .strip())
              .toList();
      if (declarations.get(0).startsWith("public ")) {
        publicTypes.put(
            declarations.get(0).replaceFirst(".*?(class|interface) ([\\w.$]+).*", "$2"),
            declarations);
      }
    }
    publicTypes.forEach(
        (type, declarations) -> {
          if (publicTypes.containsKey(type.replaceFirst("\\$.*", ""))) {
            declarations.forEach(line -> lines.add(type + ": " + line));
          }
        });
  }

  private static String javap(List<String> files) {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    String[] arguments =
        Stream.concat(Stream.of("-protected"), files.stream()).toArray(String[]::new);
    if (ToolProvider.findFirst("javap").orElseThrow().run(out, out, arguments) != 0) {
      throw new IllegalStateException(text.toString());
    }
    return text.toString();
  }
}
