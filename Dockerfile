# This file has not been built or run, since the project's test machines have no Docker. See docs/operating/installing.md.
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked -p skewproof && strip target/release/skewproof

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates libssl3 && rm -rf /var/lib/apt/lists/* \
    && useradd --system skewproof && install -d -o skewproof /data
COPY --from=build /src/target/release/skewproof /usr/local/bin/
USER skewproof
VOLUME /data
ENTRYPOINT ["skewproof"]
CMD ["up", "--dir", "/data"]
