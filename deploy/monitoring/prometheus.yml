# Watches a whole mesh. docs/guide/watching.md says where the files go. Change only the gateways' addresses.
global:
  scrape_interval: 30s
  # Without a directory majority, `admin metrics` may need over 10 s to be sure.
  scrape_timeout: 25s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

scrape_configs:
  # `spectramesh admin metrics`, which speaks for every lab, aggregator and replica.
  - job_name: spectramesh
    authorization:
      credentials_file: metrics.token
    static_configs:
      - targets: ["127.0.0.1:7600"]

  # What researchers get: waits, partial answers and refusals.
  - job_name: spectramesh-gateways
    scheme: https
    tls_config:
      # Leave this out if the gateways have public certificates.
      ca_file: authority.pem
    static_configs:
      - targets: ["m0.example:443", "m1.example:443"]
