# A trial network on one host: three coordinators, a worker, a prover and Prometheus. The money is play money.
#
#   docker compose --file deploy/docker/compose.yaml up --build
#
# The explorer is at http://localhost:7400 and Prometheus at http://localhost:9090. For a shell in
# which `coppice` reaches the network: docker compose exec prover sh /scripts/join sh

name: coppice

x-coppice: &coppice
  image: coppice
  pull_policy: never
  environment:
    COPPICE_PASSWORD: play-money
  volumes:
    - /var/lib/coppice
    - cards:/cards
    # Only north writes here. On real machines, nobody but the worker may read its credential.
    - issued:/issued
    # A container's own /dev/shm is emptied when it restarts, and the watermark must outlast that.
    - /dev/shm:/dev/shm
    - ./scripts:/scripts:ro
  restart: on-failure

x-coordinator: &coordinator
  <<: *coppice
  entrypoint: [sh, /scripts/coordinator]
  healthcheck:
    test: [CMD, curl, --fail, --silent, "http://localhost:7400/readyz"]
    interval: 5s
    start_period: 1m

services:
  north:
    <<: *coordinator
    build: { context: ../.., dockerfile: deploy/docker/Dockerfile }
    pull_policy: build
    command: [north, oak]
    ports: ["127.0.0.1:7400:7400"]
  east:
    <<: *coordinator
    command: [east]
  south:
    <<: *coordinator
    command: [south]

  oak:
    <<: *coppice
    entrypoint: [sh, /scripts/worker]
    command: [oak]
    depends_on:
      north: { condition: service_started }
    stop_grace_period: 70s

  prover:
    <<: *coppice
    entrypoint: [sh, /scripts/join, sh, /scripts/prover]
    depends_on:
      north: { condition: service_healthy }
    stop_grace_period: 2m

  prometheus:
    image: prom/prometheus
    volumes: ["../prometheus:/etc/prometheus:ro"]
    ports: ["127.0.0.1:9090:9090"]

volumes:
  cards:
  issued:
