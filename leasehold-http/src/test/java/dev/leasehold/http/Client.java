package dev.leasehold.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Calls a server with the JDK's client. In bodies, a single quote stands for a double one. */
record Client(int port, String secret) {
  static final String KEY = "Idempotency-Key";
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Reply(HttpResponse<String> response) {
    int status() {
      return response.statusCode();
    }

    String text() {
      return response.body().replace('"', '\'');
    }

    String header(String name) {
      return response.headers().firstValue(name).orElse(null);
    }

    JsonNode json() {
      try {
        return new ObjectMapper().readTree(response.body());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Reply is(int status) {
      assertThat(status()).as(text()).isEqualTo(status);
      return this;
    }

    Reply is(int status, String problem) {
      assertThat(is(status).json().path("type").asText())
          .as(text())
          .isEqualTo("leasehold:" + problem);
      assertThat(header("content-type")).isEqualTo("application/problem+json");
      return this;
    }
  }

  static String newKey() {
    return UUID.randomUUID() + "@" + Instant.now();
  }

  HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + path))
        .header("Authorization", "Bearer " + secret);
  }

  Reply send(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        request(path).method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    try {
      return new Reply(
          HTTP.send(
              (headers.length == 0 ? request : request.headers(headers)).build(),
              HttpResponse.BodyHandlers.ofString()));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Takes a key as {@code table/key}, as the following do. */
  Reply get(String key, String... headers) {
    return send("GET", path(key), "", headers);
  }

  Reply put(String key, String body) {
    return put(key, body, KEY, newKey());
  }

  Reply put(String key, String body, String... headers) {
    return send("PUT", path(key), body, headers);
  }

  Reply delete(String key, String... headers) {
    return send("DELETE", path(key), "", headers);
  }

  Reply history(String key) {
    return send("GET", "tables/" + key.replaceFirst("/", "/history/"), "");
  }

  Reply run(String id, String procedure, String argument, String... keys) {
    String listed =
        Stream.of(keys)
            .map(key -> "{'table':'" + key.replaceFirst("/", "','key':'") + "'}")
            .collect(Collectors.joining(","));
    String body = "{'keys':[" + listed + "],'argument':" + argument + "}";
    return send("POST", "procedures/" + procedure + "/1", body, KEY, id);
  }

  private static String path(String key) {
    return "tables/" + key.replaceFirst("/", "/keys/");
  }
}
