package dev.leasehold.server.monitor;

import dev.leasehold.server.disk.Durations;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.Vitals;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the replicas' figures into Prometheus metrics, labelled by group, at each scrape. */
final class ServerMetrics implements MultiCollector {
  private static final String PREFIX = "leasehold_";
  private static final String COUNTER_SUFFIX = "_total";

  private final Supplier<Map<String, Optional<Vitals>>> vitals;
  private final Supplier<Optional<Instant>> certificateExpiry;
  private final Supplier<List<Figure>> ownFigures;
  private final @Nullable Path data;

  private record Sample(Labels labels, Figure figure) {}

  ServerMetrics(
      Supplier<Map<String, Optional<Vitals>>> vitals,
      Supplier<List<Figure>> ownFigures,
      Supplier<Optional<Instant>> certificateExpiry,
      @Nullable Path data) {
    this.ownFigures = ownFigures;
    this.certificateExpiry = certificateExpiry;
    this.vitals = vitals;
    this.data = data;
  }

  @Override
  public MetricSnapshots collect() {
    Map<String, List<Sample>> byName = new TreeMap<>();
    BiConsumer<Labels, Figure> add =
        (labels, figure) ->
            byName
                .computeIfAbsent(figure.name(), unused -> new ArrayList<>())
                .add(new Sample(labels, figure));
    ownFigures.get().forEach(figure -> add.accept(Labels.EMPTY, figure));
    add.accept(
        Labels.EMPTY,
        new Figure(
            "log_dropped_lines_total",
            "Lines that were dropped because the log did not keep up",
            StandardError.droppedLines()));
    if (data != null) {
      add.accept(
          Labels.EMPTY,
          new Figure(
              "disk_free_bytes",
              "Room left on the data folder's disk",
              data.toFile().getUsableSpace()));
    }
    certificateExpiry
        .get()
        .ifPresent(
            expiry ->
                add.accept(
                    Labels.EMPTY,
                    new Figure(
                        "certificate_seconds_left",
                        "Time until this server's TLS certificate expires",
                        Duration.between(Instant.now(), expiry).toSeconds())));
    vitals
        .get()
        .forEach(
            (group, answer) ->
                figures(answer).forEach(figure -> add.accept(labels(group, figure), figure)));
    return new MetricSnapshots(byName.values().stream().map(ServerMetrics::metric).toList());
  }

  private static Labels labels(String group, Figure figure) {
    Labels.Builder labels = Labels.builder().label("group", group);
    figure.labels().forEach(labels::label);
    return labels.build();
  }

  private static List<Figure> figures(Optional<Vitals> answer) {
    List<Figure> figures = new ArrayList<>();
    figures.add(
        new Figure(
            "replica_ready",
            "1 if the replica has caught up and its group has a leader",
            answer.filter(Vitals::ready).isPresent() ? 1 : 0));
    if (answer.isPresent()) {
      ReplicaStatus status = answer.get().status();
      figures.add(
          new Figure(
              "replica_leader",
              "1 if the replica leads its group",
              status.state() == ReplicaStatus.State.LEADER ? 1 : 0));
      figures.add(
          new Figure(
              "replica_term", "The Raft term, which each election raises", status.elections()));
      figures.add(
          new Figure("replica_applied_index", "The last log entry applied", status.appliedIndex()));
      figures.addAll(answer.get().figures());
    }
    return figures;
  }

  private static HistogramDataPointSnapshot buckets(Sample sample) {
    long[] counts = sample.figure.buckets().stream().mapToLong(count -> count).toArray();
    return HistogramDataPointSnapshot.builder()
        .labels(sample.labels)
        .classicHistogramBuckets(ClassicHistogramBuckets.of(Durations.boundsSeconds(), counts))
        .sum(sample.figure.value() / 1e9)
        .build();
  }

  private static MetricSnapshot metric(List<Sample> samples) {
    Figure first = samples.get(0).figure;
    String name = PREFIX + first.name();
    if (!first.buckets().isEmpty()) {
      var histogram = HistogramSnapshot.builder().name(name).help(first.meaning());
      samples.forEach(s -> histogram.dataPoint(buckets(s)));
      return histogram.build();
    } else if (name.endsWith(COUNTER_SUFFIX)) {
      var counter =
          CounterSnapshot.builder()
              .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
              .help(first.meaning());
      samples.forEach(
          s ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder()
                      .labels(s.labels)
                      .value((double) s.figure.value())
                      .build()));
      return counter.build();
    }
    var gauge = GaugeSnapshot.builder().name(name).help(first.meaning());
    samples.forEach(
        s ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(s.labels)
                    .value((double) s.figure.value())
                    .build()));
    return gauge.build();
  }
}
