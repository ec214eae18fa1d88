# Untested: no automated check builds this image. docs/operations.md shows how to run it.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /larkcast ./cmd/larkcast && mkdir /data

FROM scratch
COPY --from=build /larkcast /larkcast
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
ENV LARKCAST_DATA=/data LARKCAST_NETWORK=/etc/larkcast/network.toml
VOLUME /data
EXPOSE 7400/udp 7400/tcp
ENTRYPOINT ["/larkcast"]
CMD ["node"]
