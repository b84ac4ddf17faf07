# Paths are relative to this file. docs/operations.md shows how to create the three attestlog-* files.
global:
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: attestlog
    scrape_interval: 5s
    scheme: https
    tls_config:
      ca_file: attestlog-ca.pem
    # Every node sees this token, so give it only the monitor scope.
    authorization:
      credentials_file: attestlog-token
    follow_redirects: false
    # A node that chose its samples' times could make them outlive or hide later ones.
    honor_timestamps: false
    sample_limit: 20000
    file_sd_configs:
      - files: [attestlog-targets.json]
