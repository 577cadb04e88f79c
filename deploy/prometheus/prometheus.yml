# Scrapes a network's coordinators and your own workers, provers and rollups. Put your own hosts in the lists.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  - rollup-alerts.yml
  - bridge-alerts.yml

scrape_configs:
  # The alerts count a majority among these, so list every coordinator, and only one network's.
  - job_name: coppice-coordinator
    static_configs:
      - targets: ["north:7400", "east:7400", "south:7400"]

  # Such as "oak:7410".
  - job_name: coppice-worker
    static_configs:
      - targets: []

  # What `coppice prover run --metrics-listen` was given.
  - job_name: coppice-prover
    static_configs:
      - targets: ["prover:7600"]

  # What `coppice rollup monitor --metrics-listen` was given, such as "batcher:7700".
  - job_name: coppice-rollup
    static_configs:
      - targets: []

  # What --metrics-listen was given in `coppice bridge watch`, `bridge relay` and `rollup settle --follow`.
  - job_name: coppice-watcher
    static_configs:
      - targets: []
  - job_name: coppice-relay
    static_configs:
      - targets: []
  - job_name: coppice-settler
    static_configs:
      - targets: []
