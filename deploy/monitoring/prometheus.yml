# Scrapes servers that were started with --http, and services that export their Micrometer registry.
# Put your own targets in, but keep the servers' job name, which an alert uses.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: leasehold-servers
    static_configs:
      - targets: ["127.0.0.1:9400", "127.0.0.1:9410", "127.0.0.1:9420"]
  - job_name: game-service
    metrics_path: /actuator/prometheus
    static_configs:
      - targets: ["127.0.0.1:8080"]
