package dev.leasehold.http;

import dev.leasehold.Codec;
import dev.leasehold.Leasehold;
import dev.leasehold.Procedure;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.internal.access.TokenTable;
import dev.leasehold.internal.value.TableNames;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tables and procedures that a member has. A table is served as soon as the program opens it.
 */
final class Catalog {
  /** A table, and the form of its values. */
  record Served<V>(Table<V> table, ValueForm<V> form, TokenTable tokens) {
    String tagOf(V value) {
      return form.tagOf(value, tokens.isUpgraded());
    }
  }

  /** A procedure, and the forms of its argument and its result. */
  record Offered<A, R>(Procedure<A, R> procedure, ValueForm<A> argument, ValueForm<R> result) {
    static <A, R> Offered<A, R> of(Procedure<A, R> procedure) {
      return new Offered<>(
          procedure, new ValueForm<>(procedure.argument()), new ValueForm<>(procedure.result()));
    }
  }

  final Leasehold member;
  final TokenTable tokens;
  final List<Offered<?, ?>> procedures;
  final DeclaredVersions versions;

  /** The rankings that the program serves, by table and then by name. */
  private final Map<String, Map<String, Ranking>> rankings;

  private final Map<String, Table<?>> views;
  private final Map<String, Served<?>> tables = new ConcurrentHashMap<>();

  Catalog(
      Leasehold member,
      TokenTable tokens,
      Map<String, Table<?>> views,
      Collection<HttpRanking> served) {
    rankings =
        served.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.table().name(),
                    Collectors.toMap(HttpRanking::name, HttpRanking::ranking)));
    this.member = member;
    this.tokens = tokens;
    this.views = views;
    versions = new DeclaredVersions(member, tokens::isUpgraded);
    procedures = member.procedures().stream().<Offered<?, ?>>map(Offered::of).toList();
    tableNames().forEach(this::table);
  }

  List<String> tableNames() {
    return member.tables().keySet().stream().filter(name -> !TableNames.isReserved(name)).toList();
  }

  Served<?> table(String name) {
    Served<?> known = tables.get(name);
    if (known != null) {
      return known;
    }
    Codec<?> codec = member.tables().get(name);
    if (codec == null) {
      throw Fault.NOT_SERVED.because("This member has not opened the table '" + name + "'");
    }
    return tables.computeIfAbsent(name, unused -> open(name, codec));
  }

  @SuppressWarnings("unchecked") // A process has one codec for each table.
  private <V> Served<V> open(String name, Codec<V> codec) {
    Table<V> view = (Table<V>) views.get(name);
    return new Served<>(
        view != null ? view : member.table(name, codec), new ValueForm<>(codec), tokens);
  }

  Map<String, Ranking> rankingsOf(String table) {
    return rankings.getOrDefault(table, Map.of());
  }

  Ranking ranking(String table, String name) {
    Ranking ranking = rankingsOf(table).get(name);
    if (ranking == null) {
      throw Fault.NOT_SERVED.because(
          "This member serves no ranking '%s' of the table '%s'".formatted(name, table));
    }
    return ranking;
  }

  Offered<?, ?> procedure(String name, String version) {
    Offered<?, ?> offered = find(name, version);
    if (offered == null) {
      throw Fault.NOT_SERVED.because(
          "This member has not registered version '%s' of '%s'".formatted(version, name));
    }
    return offered;
  }

  @Nullable Offered<?, ?> find(String name, String version) {
    for (Offered<?, ?> each : procedures) {
      if (each.procedure.name().equals(name)
          && Integer.toString(each.procedure.version()).equals(version)) {
        return each;
      }
    }
    return null;
  }
}
