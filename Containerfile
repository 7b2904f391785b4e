# An image of the `spectramesh` binary. deploy/compose.yaml runs a lab with it.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package spectramesh && strip target/release/spectramesh

FROM debian:bookworm-slim
RUN useradd --system --uid 7400 --shell /usr/sbin/nologin spectramesh \
    && install -d -o spectramesh -g spectramesh -m 700 /var/lib/spectramesh
COPY --from=build /source/target/release/spectramesh /usr/local/bin/
USER 7400
WORKDIR /var/lib/spectramesh
ENTRYPOINT ["spectramesh"]
