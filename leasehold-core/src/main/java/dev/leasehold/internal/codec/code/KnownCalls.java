package dev.leasehold.internal.codec.code;

import java.util.Date;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * What the methods of the JDK, of Kotlin's library and of Guava's collections do, by their
 * contracts. Their class files are not read: they are full of caches, and differ between versions.
 */
final class KnownCalls {
  private static final String TREES = "com\\.fasterxml\\.jackson\\.databind\\.(JsonNode|node\\.)";

  private static final Pattern LIBRARIES =
      Pattern.compile(
          "(java|javax|jdk|sun|kotlin|org\\.slf4j|com\\.google\\.common)\\.|" + TREES + "|\\[");

  /** The classes whose methods work only on their arguments, but for those of the next pattern. */
  private static final Pattern SELF_CONTAINED =
      Pattern.compile(
          "java\\.lang\\.(Object|Record|Enum|Class|String\\w*|CharSequence|(Strict)?Math|Number"
              + "|Boolean|Character|Byte|Short|Integer|Long|Float|Double|Iterable|Comparable"
              + "|Throwable|\\w+Exception|\\w+Error)"
              + "|java\\.(util|time|math|nio\\.charset)\\..*|java\\.nio\\.\\w+|java\\.net\\.URI"
              + "|java\\.io\\.(ByteArray|Data|String)\\w+|java\\.text\\.Normalizer"
              + "|kotlin\\.(\\w+|(jvm|collections|text|ranges|sequences|comparisons|math|enums"
              + "|properties|reflect)\\..*|time\\.Duration.*)"
              + "|com\\.google\\.common\\.(collect|base|primitives|math|util\\.concurrent\\.Atomic).*"
              + "|"
              + TREES
              + ".*|org\\.slf4j\\..*|\\[.*");

  private static final Pattern OUTSIDE =
      Pattern.compile(
          ".*(Random|Clock|InstantSource|Calendar|Stopwatch|Ticker|ResourceBundle|ServiceLoader"
              + "|Scanner|Preferences|ZipFile|JarFile)\\w*#.*"
              + "|.*#(now|dateNow|systemDefault|getDefault|random\\w*|shuffled?)"
              + "|java\\.lang\\.\\w+#get(Integer|Long|Boolean|Resource\\w*)");

  private static final Pattern CHANGES_FIRST_ARGUMENT =
      Pattern.compile(
          "<init>|(add|put|set|remove|retain|offer|poll|compute|append|delete|getAnd|compareAnd)\\w*"
              + "|\\w+(AndGet|Assign)|clear|(parallelS|s)ort\\w*|push|pop|merge|replace(All)?|insert|fill"
              + "|shuffle|reverse|swap|rotate|copy|flip|and|or|xor|getOrPut");

  private static final Pattern COPIES =
      Pattern.compile(
          "java/util/((List|Set|Map)#copyOf|Collections#unmodifiable\\w+|Optional#ofNullable"
              + "|(ArrayList|LinkedList|ArrayDeque|(Linked)?Hash(Set|Map))#<init>)"
              + "|kotlin/collections/\\w+#to(Mutable)?(List|Set|Map)|\\[.*#clone");

  private static final Pattern ONLY_LOOKS =
      Pattern.compile(
          "java/lang/(Math|Boolean|Integer|Long|Float|Double|\\w+Exception|\\w*Error)#.*|java/(time|math)/\\w+#.*"
              + "|(java|kotlin)/.*#(size|length|is(Empty|Blank)|currentTimeMillis|empty\\w*)|java/lang/(Object|Record)#<init>");

  private KnownCalls() {}

  static boolean covers(Class<?> type) {
    return LIBRARIES.matcher(type.getName()).lookingAt();
  }

  /** Whether a library's method may give different results for the same arguments. */
  static boolean reachesOutside(Class<?> owner, String name, String descriptor) {
    return !SELF_CONTAINED.matcher(owner.getName()).matches()
        || (OUTSIDE.matcher(owner.getName() + "#" + name).matches()
            && !(name.equals("<init>") && descriptor.equals("(J)V"))) // That one takes a seed.
        || (owner == Date.class && name.equals("<init>") && descriptor.equals("()V"));
  }

  /** Whether a library's method may change an argument. The object that it is called on is 0. */
  static boolean changes(MethodInsnNode call, int argument) {
    return call.name.equals("arraycopy")
        ? argument == 2
        : call.name.equals("nextBytes")
            || (argument == 0 && CHANGES_FIRST_ARGUMENT.matcher(call.name).matches());
  }

  /** Whether it gives the contents of its one argument in another container. */
  static boolean copies(MethodInsnNode call) {
    return COPIES.matcher(call.owner + "#" + call.name).matches() && !call.desc.startsWith("(I");
  }

  /** Whether it is sure to change none of its arguments. */
  static boolean onlyLooks(MethodInsnNode call) {
    return checksNull(call)
        || copies(call)
        || makesUnmodifiable(call)
        || ONLY_LOOKS.matcher(call.owner + "#" + call.name).matches();
  }

  static boolean makesUnmodifiable(MethodInsnNode call) {
    return (call.owner.matches("java/util/(List|Set|Map)") && call.name.startsWith("of"))
        || (call.owner.startsWith("kotlin/collections/") && call.name.matches("(list|set|map)Of"));
  }

  /** Whether it only throws if its first argument is null. What it returns is that argument. */
  static boolean checksNull(MethodInsnNode call) {
    return (call.owner.equals("java/util/Objects") && call.name.equals("requireNonNull"))
        || (call.owner.equals("kotlin/jvm/internal/Intrinsics") && call.name.startsWith("check"));
  }
}
