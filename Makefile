# "make test" installs what it needs and runs everything. "make help" lists the rest.

# The Debian packages that tests need, each as COMMAND:PACKAGE. A package is
# installed only if its command is missing. The race detector needs a C compiler.
DEBIAN += gcc:build-essential
# The lab's tests join network namespaces, and look for firewall rules left behind.
DEBIAN += ip:iproute2 nft:nftables
# The BitTorrent clients that interop/ tests with.
DEBIAN += aria2c:aria2 mktorrent:mktorrent transmission-daemon:transmission-daemon transmission-remote:transmission-cli
DEBIAN += qbittorrent-nox:qbittorrent-nox rtorrent:rtorrent
# The status page is tried in a browser, and the Debian package and its unit in a throw-away root.
DEBIAN += chromium:chromium dpkg-deb:dpkg systemd-analyze:systemd zip:zip
# The home router that interop/ tests with, and what makes it forget.
DEBIAN += miniupnpd:miniupnpd-nftables conntrack:conntrack

# Go tools are pinned here and built into .tools, to keep them out of go.mod.
LINT_VERSION := v2.15.0
LINT := .tools/golangci-lint-$(LINT_VERSION)/golangci-lint
# Kubo and the tests that use boxo are pinned by a module of their own.
IPFS := .tools/ipfs .tools/boxo.test

# A test that the race detector makes too slow goes in a file that starts with
# "//go:build !race". Its package is then tested a second time, without it.
UNRACED = $(sort $(dir $(shell grep -rlx --include='*_test.go' '//go:build !race' .)))

# We release for 32-bit machines, where an int cannot hold a duration. These packages are tested as such a build too.
CORE = ./internal/dht/... ./internal/wire ./internal/record ./internal/keyspace ./internal/timer

FUZZTIME ?= 30s
SEEDS ?= 1000
SEED ?= 1
CORES ?= 0,1
IDLE ?= 3m
TORRENTS ?= 10000
PINS ?= 20000
SCENARIOS ?= $(filter-out world gauntlet library-500k density,$(basename $(notdir $(wildcard scenarios/*.toml))))
export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: build test api-types release platforms screenshots soak scenarios crowds zones mutants audit libraries bench bench-calls bench-cold surge floods full-store million memory nat-matrix peers lint fmt fuzz packages help

build: ## build the programs into bin/
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test: packages lint $(IPFS) ## lint, then every test, fuzz corpus and CLI script, under the race detector
	@# With an empty build cache, compiling would compete with the first tests for the cores and the disk.
	go list -race -test -export ./... >/dev/null && sync
	go test -race -timeout 30m ./...
	$(if $(UNRACED),go test -timeout 30m $(UNRACED))
	GOARCH=386 go test -timeout 30m $(CORE)
	go test -C lab/peers ./report
	go test -C libp2prouter -race ./...
	packaging/test

release: ## build static binaries for each system, and Debian packages, into dist/
	@.ci/install dpkg-deb:dpkg zip:zip
	rm -rf dist
	packaging/release dist

platforms: ## install from a git URL, follow the Go guide, and run the image and the Windows service; as root on Linux
	@.ci/install ip:iproute2 buildah:buildah wine:wine x86_64-w64-mingw32-ld:binutils-mingw-w64-x86-64
	packaging/test-source
	packaging/test-image
	packaging/test-windows

api-types: ## generate TypeScript types from openapi.json, and compile the basic calls with them; it needs npm
	rm -rf out/api-types && mkdir -p out && cp -r internal/gateway/api/testdata/typescript out/api-types
	cd out/api-types && npm install --silent && npx openapi-typescript ../../internal/gateway/api/openapi.json -o api.d.ts
	cd out/api-types && npx tsc --strict --target es2022 --module nodenext calls.ts

screenshots: ## photograph the status page into out/screenshots/, and for the README
	go test ./internal/gateway/web -count 1 -nodes 120 -screenshots $(abspath out/screenshots)
	cp out/screenshots/readme-light.png out/screenshots/readme-dark.png docs/images/

soak: build ## simulate every network that ever failed, then SEEDS more of each kind that are drawn at random
	go test -timeout 0 ./lab/soak -large
	bin/lanternway-lab soak --seeds $(SEEDS) --out out/soak
	bin/lanternway-lab soak --first 1000000 --seeds $(SEEDS) --out out/soak

scenarios: build ## simulate the long SCENARIOS (default: all but the largest), with reports in out/
	@failed=; for name in $(SCENARIOS); do \
		bin/lanternway-lab sim scenarios/$$name.toml --out out/$$name $(FLAGS) || failed="$$failed $$name"; echo; \
	done; test -z "$$failed" || { echo "Failed:$$failed"; exit 1; }

crowds: build ## simulate from 20 to 10,000 IDs around a key, in each of several ways, for SEED; with reports in out/crowds/
	@lab/attack/sweep bin/lanternway-lab out/crowds --seed $(SEED) $(FLAGS)

SCOPE := internal/dht/membership/scope.go
zones: ## run 4,000 real nodes, built with zones of a fifth of the size, through faults; 30 minutes, 32 cores and 50 GiB
	mkdir -p out/zones
	sed 's/maxZone, minZone = 10_000, 4_000/maxZone, minZone = 2_000, 800/' $(SCOPE) > out/zones/scope.txt
	! cmp -s $(SCOPE) out/zones/scope.txt
	echo '{"Replace": {"$(SCOPE)": "out/zones/scope.txt"}}' > out/zones/overlay.json
	CGO_ENABLED=0 go build -overlay out/zones/overlay.json -o out/zones/ ./cmd/...
	out/zones/lanternway-lab run scenarios/zones.toml --out out/zones $(FLAGS)

mutants: ## weaken the node in each of the listed ways, or in those named by MUTANTS, and see that the lab catches it
	@go run ./lab/mutants -seed $(SEED) $(MUTANTS)

audit: build ## hold real nodes to the promises with a separate client, for SEED and maybe one PLAY; as root on Linux, in 11 minutes
	@.ci/install ip:iproute2 nft:nftables
	go build -o bin/ ./lab/audit
	bin/audit -seed $(SEED) -play "$(PLAY)"

libraries: packages $(IPFS) ## publish TORRENTS from a real qBittorrent and PINS from a real Kubo, and restart both sides; as root on Linux, in an hour
	go test ./interop -v -count 1 -timeout 0 -run TestLibraries -torrents $(TORRENTS) -pins $(PINS)

bench: build ## measure a devnet on Linux; the last line is lookups per CPU-second
	@go run ./lab/benchmark bin/lanternway

bench-calls: build ## time the main calls through the command, HTTP, the tracker and the router, on a devnet on Linux
	@go run ./lab/benchmark --calls $(FLAGS) bin/lanternway

bench-cold: build ## measure the processor time of a lookup and a publish among 2.2 million strangers, on Linux
	@go run ./lab/benchmark --cold bin/lanternway

surge: build ## hold a real devnet to CORES, offer it five times what it can carry, and see that it copes and recovers
	@go run ./lab/benchmark --surge $(CORES) bin/lanternway

floods: build ## flood a real node from one address, in about six minutes, and see that others are served
	@go run ./lab/benchmark --floods bin/lanternway

full-store: build ## fill a real node's store and marks in the worst ways, and see that it fits in 64 MiB
	@go run ./lab/benchmark --full-store bin/lanternway

million: build ## time the start, renewal and listing of a real node's million keys; FLAGS=--named gives them names
	@go run ./lab/benchmark --library 1000000 $(FLAGS) bin/lanternway

memory: build ## have a real node list its share of 2.2 million peers, and see that it fits in 15 MiB
	@go run ./lab/benchmark --full-size bin/lanternway

nat-matrix: packages $(IPFS) ## move files between homes behind each kind of NAT, with real clients; as root on Linux, in 12 minutes
	go test -C interop -count 1 -timeout 1h -run NATMatrix -nat-pairs 20 -nat-idle $(IDLE)

peers: ## compare with libp2p and Mainline on Linux, in about an hour; lab/peers/README.md has the method
	@lab/peers/run

lint: $(LINT) ## check formatting and go.mod, then vet, the habits of new code and golangci-lint
	$(LINT) fmt --diff
	go mod tidy -diff
	go vet ./...
	go run ./internal/style
	$(LINT) run
	cd lab/peers && GOOS=linux ../../$(LINT) run
	cd libp2prouter && go mod tidy -diff && ../$(LINT) run

fmt: $(LINT) ## format the code
	$(LINT) fmt

fuzz: ## look for new inputs to each fuzz target, for FUZZTIME
	@grep -ro --include='*_test.go' '^func Fuzz\w*' . | while IFS=': ' read -r file _ target; do \
		go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) "$${file%/*}" || exit; \
	done

packages:
	@.ci/install $(DEBIAN)

$(LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)

.tools/ipfs: interop/kubo/go.mod
	go build -C $(<D) -ldflags=-s -o $(abspath $@) github.com/ipfs/kubo/cmd/ipfs && touch $@

.tools/boxo.test: $(wildcard interop/kubo/*)
	go test -C $(<D) -c -o $(abspath $@) && touch $@

help:
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "make %-12s %s\n", $$1, $$2 }' Makefile
