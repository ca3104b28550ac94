# Scrapes a cluster's stores: see docs/monitoring.md for the two files that it needs beside it.

global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  # One job for each cluster. The alerts and the Grafana dashboard expect its name to begin like this.
  - job_name: tablestack
    scheme: https
    tls_config:
      ca_file: tablestack-authority.pem
      # A store's certificate names its role, and not its host.
      server_name: store.tablestack
    authorization:
      credentials_file: tablestack-password
    static_configs:
      # Each store's --http-listen.
      - targets: ["store1:7002", "store2:7002", "store3:7002"]
