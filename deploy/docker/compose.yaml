# A trial network on one host: three coordinators, a prover and Prometheus. The money is play money.
#
#   docker compose --file deploy/docker/compose.yaml up --build
#
# The explorer is at http://localhost:7400 and Prometheus at http://localhost:9090. For a shell in
# which `coppice` reaches the network: docker compose exec prover sh /scripts/join sh
#
# `docker compose down` keeps the keys and the data. To start a new network, add `--volumes`.

name: coppice

x-coppice: &coppice
  image: coppice
  pull_policy: never
  environment:
    COPPICE_PASSWORD: play-money
  # `on-failure` would leave them down after a restart of Docker or of the host.
  restart: unless-stopped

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
    command: [north]
    ports: ["127.0.0.1:7400:7400"]
    volumes:
      # The key and the trust anchor must outlive the data, so each has a volume of its own.
      - north-home:/var/lib/coppice
      - north-data:/var/lib/coppice/data
      - &cards cards:/cards
      - &scripts ./scripts:/scripts:ro
      # A container's own /dev/shm is emptied when it restarts, and the watermark must outlast that.
      - &watermarks /dev/shm:/dev/shm
  east:
    <<: *coordinator
    command: [east]
    volumes:
      - east-home:/var/lib/coppice
      - east-data:/var/lib/coppice/data
      - *cards
      - *scripts
      - *watermarks
  south:
    <<: *coordinator
    command: [south]
    volumes:
      - south-home:/var/lib/coppice
      - south-data:/var/lib/coppice/data
      - *cards
      - *scripts
      - *watermarks

  prover:
    <<: *coppice
    entrypoint: [sh, /scripts/join, sh, /scripts/prover]
    depends_on:
      north: { condition: service_healthy }
    # The machine's name, and so its leases and record, come from the host's name.
    hostname: prover
    # It finishes the leases in hand, as under systemd.
    stop_grace_period: 10m
    volumes:
      - prover-home:/var/lib/coppice
      - *cards
      - *scripts

  prometheus:
    image: prom/prometheus
    volumes: ["../prometheus:/etc/prometheus:ro"]
    ports: ["127.0.0.1:9090:9090"]

volumes:
  cards:
  north-home:
  north-data:
  east-home:
  east-data:
  south-home:
  south-data:
  prover-home:
