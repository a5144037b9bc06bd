# Every gateway reports the whole cluster. List two, so that the loss of one blinds nobody.
# For more than one cluster, give each its own job: the rules and the dashboard tell them apart by it.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: skewproof
    # Without credentials on the cluster, delete these three lines. The token needs the role `read`.
    scheme: https
    tls_config: {ca_file: skewproof-ca.pem}
    authorization: {credentials_file: skewproof.token}
    static_configs:
      - targets: ["127.0.0.1:6876"]
