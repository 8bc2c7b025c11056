# From the repository's root:
#   docker build -f deploy/Dockerfile --build-arg TALLYPORT_COMMIT=$(git rev-parse --short=8 HEAD) -t tallyport .

FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends libclang-dev
WORKDIR /src
COPY . .
ARG TALLYPORT_COMMIT
RUN --mount=type=cache,target=/src/target --mount=type=cache,target=/usr/local/cargo/registry \
    cargo build --release --locked -p tallyport-cli && cp target/release/tallyport /

FROM debian:bookworm-slim
# Backups to S3 need the root certificates.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 tallyport \
    && install -d -o tallyport /data /certs
COPY --from=build /tallyport /usr/local/bin/
USER tallyport
# The evidence that /data is current is kept in /dev/shm, and a container's own is emptied when it
# restarts. Mount the host's (-v /dev/shm:/dev/shm), or every restart counts as a reboot.
# The node will not start on these addresses until it is given TALLYPORT_CERTS or TALLYPORT_INSECURE.
ENV TALLYPORT_DIR=/data \
    TALLYPORT_LISTEN=0.0.0.0:6379 \
    TALLYPORT_PEER_LISTEN=0.0.0.0:7379 \
    TALLYPORT_HTTP=0.0.0.0:8379
EXPOSE 6379 7379 8379
ENTRYPOINT ["tallyport"]
CMD ["node"]
