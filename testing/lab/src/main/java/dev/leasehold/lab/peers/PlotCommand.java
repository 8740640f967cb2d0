package dev.leasehold.lab.peers;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.awt.BasicStroke;
import java.awt.Color;
import java.awt.geom.Ellipse2D;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.LogAxis;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.plot.CombinedDomainXYPlot;
import org.jfree.chart.plot.ValueMarker;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.chart.ui.RectangleAnchor;
import org.jfree.chart.ui.TextAnchor;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;
import picocli.CommandLine;

/** {@code lab plot}. */
@CommandLine.Command(
    name = "plot",
    description = "Draws p99 latency against load, with a line for each backend.")
public final class PlotCommand implements Callable<Integer> {
  private static final List<String> FIGURES =
      List.of("offered_rate", "read_p99_ms", "write_p99_ms");
  private static final List<String> BACKENDS =
      List.of(
          "leasehold",
          "postgres",
          "valkey",
          "hazelcast",
          "valkey-replicas",
          "floor",
          "postgres-standby");

  /** One for each backend, told apart by colour-blind readers too. */
  private static final int[] COLOURS = {
    0x0072B2, 0xD55E00, 0x009E73, 0xCC79A7, 0xE69F00, 0x000000, 0x56B4E9
  };

  private static final double MIN_MILLIS = 0.1;
  private static final double MAX_MILLIS = 300;

  @CommandLine.Parameters(
      arity = "1..*",
      paramLabel = "JSON",
      description = "Files that 'lab run' or 'lab sweep' wrote, for one workload.")
  List<Path> files = List.of();

  @CommandLine.Option(names = "--out", paramLabel = "FILE", description = "Default: latency.png.")
  Path out = Path.of("latency.png");

  private final Map<String, List<JsonNode>> points = new HashMap<>();
  private final Set<String> setUps = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    if (!out.toString().toLowerCase(Locale.ROOT).endsWith(".png")) {
      throw new IllegalArgumentException("--out must name a .png file, not " + out);
    }
    for (Path file : files) {
      read(file);
    }
    if (setUps.size() > 1) {
      throw new IllegalArgumentException(
          "These runs cannot be compared: " + String.join("; ", setUps));
    }
    System.setProperty("java.awt.headless", "true");
    var panels = new CombinedDomainXYPlot(new NumberAxis("Offered operations a second"));
    XYPlot reads = panel("read", 2);
    panels.add(reads);
    panels.add(panel("write", 10));
    panels.setGap(20);
    panels.setFixedLegendItems(reads.getLegendItems());
    var chart = new JFreeChart(setUps.iterator().next(), panels);
    chart.setBackgroundPaint(Color.WHITE);
    Files.createDirectories(Objects.requireNonNull(out.toAbsolutePath().getParent()));
    ChartUtils.saveChartAsPNG(out.toFile(), chart, 900, 700);
    return 0;
  }

  private void read(Path file) throws IOException {
    String notResults = file + " was not written by 'lab run' or 'lab sweep'";
    JsonNode run;
    try {
      run = new ObjectMapper().readTree(Files.readAllBytes(file));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(notResults, e);
    }
    String backend = run.path("backend").asText();
    for (JsonNode point : run.has("steps") ? run.get("steps") : List.of(run)) {
      if (!BACKENDS.contains(backend) || !FIGURES.stream().allMatch(point::has)) {
        throw new IllegalArgumentException(notResults);
      }
      points.computeIfAbsent(backend, unused -> new ArrayList<>()).add(point);
    }
    setUps.add(
        "%s, %d members, %,d keys"
            .formatted(
                run.path("workload").asText(),
                run.path("members").asInt(),
                run.path("keys").asInt()));
  }

  private XYPlot panel(String kind, int tightMillis) {
    var lines = new XYSeriesCollection();
    var renderer = new XYLineAndShapeRenderer();
    for (String backend : BACKENDS.stream().filter(points::containsKey).toList()) {
      var line = new XYSeries(backend);
      for (JsonNode point : Objects.requireNonNull(points.get(backend))) {
        line.add(
            point.get("offered_rate").asDouble(),
            Math.max(MIN_MILLIS, point.get(kind + "_p99_ms").asDouble()));
      }
      renderer.setSeriesPaint(
          lines.getSeriesCount(), new Color(COLOURS[BACKENDS.indexOf(backend)]));
      renderer.setSeriesStroke(lines.getSeriesCount(), new BasicStroke(2));
      renderer.setSeriesShape(lines.getSeriesCount(), new Ellipse2D.Double(-3, -3, 6, 6));
      lines.addSeries(line);
    }
    var axis = new LogAxis(kind + " p99 (ms)");
    axis.setRange(MIN_MILLIS, MAX_MILLIS);
    axis.setStandardTickUnits(NumberAxis.createIntegerTickUnits());
    axis.setNumberFormatOverride(new DecimalFormat("0.#"));
    var panel = new XYPlot(lines, null, axis, renderer);
    panel.addRangeMarker(limit("tight", tightMillis));
    panel.addRangeMarker(limit("loose", 25));
    return panel;
  }

  private static ValueMarker limit(String name, int millis) {
    var marker = new ValueMarker(millis, Color.GRAY, new BasicStroke(1));
    marker.setLabel(name + " limit, " + millis + " ms");
    marker.setLabelAnchor(RectangleAnchor.TOP_LEFT);
    marker.setLabelTextAnchor(TextAnchor.BOTTOM_LEFT);
    marker.setLabelBackgroundColor(Color.WHITE);
    return marker;
  }
}
