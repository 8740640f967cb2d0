package dev.leasehold.http;

import dev.leasehold.internal.access.Token;
import io.netty.handler.codec.http.HttpRequest;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The head of a request whose token is known. Its path is decoded, and never normalised. */
final class Request {
  /** The last of these parts takes all the rest, so a key's slashes need no escaping. */
  private static final int MOST_PARTS = 5;

  final String method;
  final List<String> path = new ArrayList<>(MOST_PARTS);
  final Token token;

  private final HttpRequest head;
  private final Map<String, String> parameters = new HashMap<>();

  Request(HttpRequest head, Token token) {
    this.head = head;
    this.token = token;
    method = head.method().name();
    String target = head.uri();
    if (!target.startsWith("/")) {
      throw Fault.BAD_REQUEST.because("The path must start with a slash");
    }
    int query = target.indexOf('?');
    for (String part :
        target.substring(1, query < 0 ? target.length() : query).split("/", MOST_PARTS)) {
      path.add(decode(part));
    }
    if (query >= 0 && query + 1 < target.length()) {
      for (String pair : target.substring(query + 1).replace('+', ' ').split("&", -1)) {
        String[] sides = pair.split("=", 2);
        if (parameters.put(decode(sides[0]), sides.length == 1 ? "" : decode(sides[1])) != null) {
          throw Fault.BAD_REQUEST.because("A parameter is given twice");
        }
      }
    }
  }

  /** The usual decoders put U+FFFD for bad UTF-8, which would give two names one key. */
  private static String decode(String text) {
    if (text.chars().allMatch(c -> c != '%' && c < 0x80)) {
      return text;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(text.length());
    try {
      for (int i = 0; i < text.length(); i += text.charAt(i) == '%' ? 3 : 1) {
        bytes.write(
            text.charAt(i) == '%' ? HexFormat.fromHexDigits(text, i + 1, i + 3) : text.charAt(i));
      }
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes.toByteArray()))
          .toString();
    } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw Fault.BAD_REQUEST.because("The path must be UTF-8, escaped as in %20. Write % as %25");
    }
  }

  /** Returns a parameter or null, and counts it as understood. */
  @Nullable String take(String parameter) {
    return parameters.remove(parameter);
  }

  /** The same for a count from 1 up. */
  int takeNumber(String parameter, int usual, int most) {
    String text = take(parameter);
    return text == null ? usual : count(parameter, text, most);
  }

  static int count(String name, String text, int most) {
    if (!text.matches("[1-9][0-9]{0,8}") || Integer.parseInt(text) > most) {
      throw Fault.BAD_REQUEST.because(name + " is a number from 1 to " + most);
    }
    return Integer.parseInt(text);
  }

  void requireNoOtherParameter() {
    if (!parameters.isEmpty()) {
      throw Fault.BAD_REQUEST.because(
          "This call does not take the parameters "
              + parameters.keySet()
              + ". In a key, write ? as %3F");
    }
  }

  /** Returns a header's lines as one list with commas, or null. */
  @Nullable String header(String name) {
    return head.headers().contains(name) ? String.join(",", head.headers().getAll(name)) : null;
  }

  void requireMethod(String... allowed) {
    if (!List.of(allowed).contains(method)) {
      String methods = String.join(", ", allowed);
      throw Fault.WRONG_METHOD.because("It takes " + methods).allowing(methods);
    }
  }

  /** Throws unless the token {@code has} a right of this kind. */
  void require(boolean has, String kind, String subject) {
    if (!has) {
      throw Fault.FORBIDDEN.because(
          "The token '%s' does not have the right %s:%s".formatted(token.name(), kind, subject));
    }
  }
}
