# From the repository's root: docker build --file deploy/docker/Dockerfile --tag coppice .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
# The earlier release is built from its commit, so the context must be a whole clone.
RUN cargo xtask install /programs

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --create-home --home-dir /var/lib/coppice coppice \
    && install --directory --owner coppice /cards /var/lib/coppice/data
COPY --from=build /programs/ /usr/local/bin/
USER coppice
WORKDIR /var/lib/coppice
EXPOSE 7400 7500
ENTRYPOINT ["coppice"]
