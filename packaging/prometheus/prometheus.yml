# A Prometheus configuration for one pool. Put alerts.yml and a copy of clients/viewer/ beside it,
# and list every manager's REST API under `targets`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: flowdisk
    scheme: https
    tls_config:
      ca_file: viewer/ca.crt
      cert_file: viewer/identity.crt
      key_file: viewer/identity.key
    static_configs:
      - targets:
          - control1.example.com:7443
          - control2.example.com:7443
          - control3.example.com:7443
