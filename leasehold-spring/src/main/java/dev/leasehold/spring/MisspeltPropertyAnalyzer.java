package dev.leasehold.spring;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.bind.UnboundConfigurationPropertiesException;
import org.springframework.boot.diagnostics.AbstractFailureAnalyzer;
import org.springframework.boot.diagnostics.FailureAnalysis;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;

/**
 * Names a misspelt property. Spring's own report also prints its value, which may be a password.
 */
@Order(Ordered.HIGHEST_PRECEDENCE)
final class MisspeltPropertyAnalyzer
    extends AbstractFailureAnalyzer<UnboundConfigurationPropertiesException> {
  @Override
  protected @Nullable FailureAnalysis analyze(
      Throwable root, UnboundConfigurationPropertiesException failure) {
    List<String> names =
        failure.getUnboundProperties().stream()
            .map(property -> property.getName().toString())
            .filter(name -> name.startsWith("leasehold."))
            .toList();
    return names.isEmpty()
        ? null
        : new FailureAnalysis(
            "Leasehold cannot start. It has no property " + String.join(" or ", names) + ".",
            "Correct the name, or remove the property.",
            failure);
  }
}
