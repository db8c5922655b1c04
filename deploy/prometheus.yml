# Make targets.json with "harborline targets", and again after each change of members. Prometheus notices.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: harborline
    file_sd_configs:
      - files: [targets.json]
