package dev.leasehold.spring;

import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.Procedure;
import dev.leasehold.Table;
import dev.leasehold.micrometer.LeaseholdMetrics;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.availability.ApplicationAvailabilityAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.availability.ApplicationAvailabilityBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;

/** Starts one member from {@link LeaseholdProperties}, with every {@link Procedure} bean. */
@AutoConfiguration(before = ApplicationAvailabilityAutoConfiguration.class)
@EnableConfigurationProperties(LeaseholdProperties.class)
public final class LeaseholdAutoConfiguration {
  LeaseholdAutoConfiguration() {}

  /**
   * Spring destroys beans only after it has drained the web server, and a bean only after those
   * that use it. So closing here hands the keys over after the last request.
   */
  @Bean(destroyMethod = "close")
  @Lazy(false)
  @ConditionalOnMissingBean
  Leasehold leasehold(
      LeaseholdProperties properties,
      BeanFactory beans,
      ObjectProvider<Procedure<?, ?>> procedures,
      ObjectProvider<LeaseholdBuilderCustomizer> customizers) {
    LeaseholdBuilder builder = Leasehold.builder();
    Settings.apply(properties, beans, builder);
    customizers.orderedStream().forEach(customizer -> customizer.customize(builder));
    try {
      procedures.forEach(builder::register);
      return builder.start();
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new StartFailure(e.getMessage(), e);
    }
  }

  @Bean
  HttpLifecycle leaseholdHttp(
      LeaseholdProperties properties,
      ObjectProvider<Leasehold> members,
      ObjectProvider<Table<?>> views,
      BeanFactory beans) {
    return new HttpLifecycle(properties.http(), members, views, beans);
  }

  @Bean
  @ConditionalOnMissingBean(ApplicationAvailability.class)
  ApplicationAvailabilityBean applicationAvailability(ObjectProvider<Leasehold> members) {
    return new LeaseAvailability(members);
  }

  @Bean("leaseholdHealthIndicator")
  @ConditionalOnClass(name = StoreHealth.BOOT_3)
  @ConditionalOnProperty(name = "management.health.leasehold.enabled", matchIfMissing = true)
  @ConditionalOnMissingBean(name = "leaseholdHealthIndicator")
  StoreHealth healthOnBoot3(ObjectProvider<Leasehold> members) throws ClassNotFoundException {
    return new StoreHealth(members, StoreHealth.BOOT_3);
  }

  @Bean("leaseholdHealthIndicator")
  @ConditionalOnClass(name = StoreHealth.BOOT_4)
  @ConditionalOnProperty(name = "management.health.leasehold.enabled", matchIfMissing = true)
  @ConditionalOnMissingBean(name = "leaseholdHealthIndicator")
  StoreHealth healthOnBoot4(ObjectProvider<Leasehold> members) throws ClassNotFoundException {
    return new StoreHealth(members, StoreHealth.BOOT_4);
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "io.micrometer.core.instrument.MeterRegistry")
  static class Metrics {
    @Bean
    @ConditionalOnMissingBean
    LeaseholdMetrics leaseholdMetrics(Leasehold member) {
      return new LeaseholdMetrics(member);
    }
  }
}
