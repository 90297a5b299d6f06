# docker build -t lanternway .
# docker run -d --name lanternway --restart unless-stopped --network host -v lanternway:/data lanternway node LINK
# docker exec lanternway lanternway status
#
# docs/guides/join.md says why it uses the host's network, and what to do without that.

FROM docker.io/library/golang:1.26 AS build
WORKDIR /src
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -o /out/bin/ \
		-ldflags "-s -w -X $(go list -m)/internal/version.release=$VERSION" ./cmd/lanternway \
	&& install -d -m 700 /out/data

# The program is static and makes no TLS connections, so the image needs nothing else.
FROM scratch
COPY --from=build /out/bin/lanternway /bin/lanternway
COPY --from=build --chown=65532:65532 /out/data /data
USER 65532:65532
# The data folder is then /data/lanternway, and a config.toml in it is read.
ENV PATH=/bin XDG_DATA_HOME=/data XDG_CONFIG_HOME=/data
# A runtime may pass strangers on to a published port from the container's own address. With this, they need the token.
ENV LANTERNWAY_IN_CONTAINER=1
VOLUME /data
EXPOSE 7500/udp
# The first start mints an identity, which may take long.
HEALTHCHECK --start-period=1h --interval=30s CMD ["lanternway", "status", "--check"]
ENTRYPOINT ["lanternway"]
CMD ["node"]
