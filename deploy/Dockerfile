# From the repository's root:
#
#   docker build -f deploy/Dockerfile --build-arg COMMIT="$(git rev-parse --short=12 HEAD)" -t harborline .
#   docker run --restart always --stop-timeout 60 --network host --user "$(id -u)" -v "$PWD/net/nodes/storage-4:/node" harborline
#
# A node may take over 30 s to save its work and stop. Without --stop-timeout, Docker kills it after 10 s.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG COMMIT
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X harborline.example/harborline/internal/base/release.commit=$COMMIT" -o /harborline ./cmd/harborline

FROM scratch
# For an archive in a bucket.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /harborline /harborline
USER 65532:65532
ENTRYPOINT ["/harborline"]
CMD ["node", "/node"]
