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

# The tests of these packages run in virtual time.
SIMULATED = $(shell go list ./internal/dht/... ./lab/attack ./lab/check ./lab/plan ./lab/sim ./lab/soak)

# These are about what a real file system does. The others keep their folders in memory where there is room,
# since one disk that hundreds of nodes share can stall for seconds.
ON_DISK = $(shell go list ./internal/driver ./internal/folder ./internal/host/... ./lab/powercut)
IN_MEMORY = $(shell findmnt -bno AVAIL,OPTIONS /dev/shm 2>/dev/null | awk '$$1 > 16e9 && !/noexec/ { print "TMPDIR=/dev/shm"; exit }')

BUSY = $(shell go list . ./cmd/...)
# These wait for minutes, so they start first.
LONGEST = $(shell go list ./interop ./internal/gateway/web)

REAL_CORES := $(shell .ci/cores real)
ON_REAL_CORES = $(if $(REAL_CORES),taskset -c $(REAL_CORES))
# Those tests mostly wait, so fewer cores are no reason to run fewer at once.
AT_ONCE = $(if $(REAL_CORES),-parallel $(shell nproc))
ON_OTHER_CORES = $(if $(REAL_CORES),taskset -c $(shell .ci/cores simulated))

# We release for 32-bit machines, where an int cannot hold a duration. These packages are tested as such a build too.
CORE = ./internal/dht/... ./internal/wire ./internal/record ./internal/keyspace ./internal/timer

FUZZTIME ?= 30s
SEEDS ?= 1000
# For the tests, a SEED replaces their own seeds. Without one they keep those, and the other targets use 1.
TEST_SEED := $(or $(SEED),$(LANTERNWAY_TEST_SEED),0)
SEED ?= 1
TEST_SEEDS ?= 1 2 3 4 5 6 7 8 9 10
CORES ?= 0,1
IDLE ?= 3m
TORRENTS ?= 10000
PINS ?= 20000
SCENARIOS ?= $(filter-out world tracker-load gauntlet breakdown-50k library-500k density peak-faults,$(basename $(notdir $(wildcard scenarios/*.toml))))
export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: build compile test test-busy test-real test-simulated test-32-bit js js-build test-seeds api-types release platforms screenshots soak scenarios crowds zones mutants audit history scripts libraries bench bench-busy bench-calls bench-cold bench-tracker surge peak floods full-store million memory nat-matrix peers lint fmt fuzz packages script-packages help

build: ## build the programs into bin/
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test: export LANTERNWAY_TEST_SEED := $(TEST_SEED)
test: packages lint compile js $(IPFS) ## lint, then every test, fuzz corpus and CLI script, under the race detector; SEED changes their seeds
	@$(MAKE) --no-print-directory test-busy; failed=$$?; \
	$(MAKE) --no-print-directory --keep-going --jobs $(if $(REAL_CORES),3,2) test-32-bit test-real test-simulated && exit $$failed

# What does not compile fails at once. And with an empty build cache, compiling would compete with the first tests.
compile:
	go list -race -test -export ./... >/dev/null && go list -test -export $(UNRACED) >/dev/null
	GOARCH=386 go list -test -export $(CORE) >/dev/null
	GOOS=windows go list -export ./cmd/lanternway >/dev/null && sync

# These run hundreds of real nodes, which miss their deadlines beside anything that fills the cores.
test-busy:
	$(IN_MEMORY) go test -race -timeout 30m $(BUSY)

# The other tests on real sockets and disks mostly wait, and fail if they are starved for seconds. So few of their packages
# run at once. The simulations fill every core that they get, so they have cores of their own, or on a small machine come last.
test-real:
	$(ON_REAL_CORES) go test -race -timeout 30m $(ON_DISK)
	$(IN_MEMORY) $(ON_REAL_CORES) go test -race -timeout 30m -p 4 $(AT_ONCE) $(LONGEST) $(filter-out $(BUSY) $(LONGEST) $(SIMULATED) $(ON_DISK),$(shell go list ./...))
	$(IN_MEMORY) $(ON_REAL_CORES) go test -timeout 30m $(AT_ONCE) $(filter-out $(SIMULATED),$(shell go list $(UNRACED)))
	$(ON_REAL_CORES) go test -C lab/peers ./report
	$(ON_REAL_CORES) go test -C libp2prouter -race ./...
	$(ON_REAL_CORES) packaging/test

test-simulated:
	$(ON_OTHER_CORES) nice -n 19 go test -timeout 1h $(filter $(SIMULATED),$(shell go list $(UNRACED)))
	$(ON_OTHER_CORES) nice -n 19 go test -race -timeout 1h -p 12 $(SIMULATED)

# Dozens of simulated networks at once, with their garbage, do not fit into 32 bits of address space.
# With fewer this step is the longest, so it runs beside the other two.
test-32-bit:
	GOARCH=386 GOMEMLIMIT=2500MiB GOMAXPROCS=14 $(ON_OTHER_CORES) nice -n 14 go test -timeout 1h -p 2 $(CORE)

js: js/node_modules/.installed ## lint and type-check the JavaScript package, and test it as installed from out/js/lanternway-*.tgz
	@.ci/install chromium:chromium
	cd js && npm run --silent lint && node build.js --check
	rm -rf out/js && mkdir -p out && cp -r js/test out/js
	cd js && npm pack --silent --pack-destination ../out/js
	cd out/js && npm install --silent --offline --no-save ./lanternway-*.tgz
	cd out/js && ../../js/node_modules/.bin/tsc --noEmit --strict --module nodenext calls.ts
	cd out/js && ../../js/node_modules/.bin/tsc --noEmit --strict --module esnext --target es2022 --moduleResolution bundler calls.ts
	cd out/js && node --test --test-reporter spec *.test.js
	go test ./internal/via -count 1 -parallel 8 -js $(abspath out/js)

js-build: js/node_modules/.installed ## format js/, and build it into js/dist and the gateway's page
	cd js && npm run --silent format && node build.js

js/node_modules/.installed: js/package-lock.json
	@.ci/install node:nodejs npm:npm
	cd js && npm ci --silent --ignore-scripts --no-audit && touch $(abspath $@)

test-seeds: ## run the core's tests, fault tests included, once for each of TEST_SEEDS
	@failed=; for seed in $(TEST_SEEDS); do \
		echo "LANTERNWAY_TEST_SEED=$$seed"; \
		LANTERNWAY_TEST_SEED=$$seed go test -timeout 1h $(FLAGS) ./internal/dht/... || failed="$$failed $$seed"; \
	done; test -z "$$failed" || { echo "Failed seeds:$$failed"; exit 1; }

release: ## build static binaries for each system, and Debian packages, into dist/
	@.ci/install dpkg-deb:dpkg zip:zip
	rm -rf dist
	packaging/release dist

platforms: ## install from a git URL, follow the README and the Go guide, and run the image and the Windows service; as root on Linux
	@.ci/install ip:iproute2 nft:nftables dpkg-deb:dpkg buildah:buildah wine:wine x86_64-w64-mingw32-ld:binutils-mingw-w64-x86-64
	packaging/test-source
	packaging/test-readme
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
	bin/lanternway-lab soak --first 2000000 --seeds $(SEEDS) --out out/soak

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

history: build script-packages ## record what clients send and get while real nodes fail under load, and judge it, for SEED; as root on Linux, in 35 minutes
	@mkdir -p out/history
	$(IN_MEMORY) lab/scripts/run history --seed=$(SEED) --out=out/history/$(SEED).jsonl --logs=out/history/$(SEED).logs $(FLAGS)

scripts: build packages script-packages $(IPFS) ## play stories on real processes: all, or the folders and scripts in SCRIPTS; as root on Linux
	$(IN_MEMORY) lab/scripts/run $(FLAGS) $(SCRIPTS)

libraries: packages $(IPFS) ## publish TORRENTS from a real qBittorrent and PINS from a real Kubo, and restart both sides; as root on Linux, in an hour
	go test ./interop -v -count 1 -timeout 0 -run TestLibraries -torrents $(TORRENTS) -pins $(PINS)

bench: build ## measure a devnet on Linux; the last line is lookups per CPU-second
	@go run ./lab/benchmark bin/lanternway

bench-calls: build ## time the main calls through the command, HTTP, the tracker and the router, on a devnet on Linux
	@go run ./lab/benchmark --calls $(FLAGS) bin/lanternway

bench-tracker: build ## time the public tracker's UDP announces on CORES, with a million peers; on Linux
	@go run ./lab/announcer --cores $(CORES) $(FLAGS) bin/lanternway

bench-cold: build ## measure the processor time of a lookup and a publish among 2.2 million strangers, on Linux
	@go run ./lab/benchmark --cold bin/lanternway

bench-busy: build ## load one node among 301 real ones, as root on Linux; FLAGS takes -own CORES, -others CORES and -steps
	@go run ./lab/onenode $(FLAGS) bin/lanternway

surge: build ## hold a real devnet to CORES, offer it five times what it can carry, and see that it copes and recovers
	@go run ./lab/benchmark --surge $(CORES) bin/lanternway

peak: build ## kill, pause and cut off 125 busy real nodes, and see that they recover; on Linux, with 5 cores, in 11 minutes
	bin/lanternway-lab run scenarios/peak-faults.toml --out out/peak $(FLAGS)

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

lint: $(LINT) ## check formatting and go.mod, then vet, the habits of new code, golangci-lint, and the Python in lab/scripts
	$(LINT) fmt --diff
	go mod tidy -diff
	go vet ./...
	go run ./internal/style
	$(LINT) run
	cd lab/peers && GOOS=linux ../../$(LINT) run
	cd libp2prouter && go mod tidy -diff && ../$(LINT) run
	@.ci/install flake8:flake8 mypy:mypy
	cd lab/scripts && flake8 . run && mypy harness history run

fmt: $(LINT) ## format the code
	$(LINT) fmt

fuzz: ## look for new inputs to each fuzz target, for FUZZTIME
	@grep -ro --include='*_test.go' '^func Fuzz\w*' . | while IFS=': ' read -r file _ target; do \
		go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) "$${file%/*}" || exit; \
	done

packages:
	@.ci/install $(DEBIAN)

# python3-cryptography has no command by which .ci/install could tell that it is there.
script-packages:
	@.ci/install /usr/bin/python3:python3 ip:iproute2 nft:nftables mkfs.ext4:e2fsprogs sysctl:procps curl:curl /usr/bin/time:time
	@/usr/bin/python3 -c 'import cryptography' 2>/dev/null || .ci/install python3-cryptography:python3-cryptography

$(LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)

.tools/ipfs: interop/kubo/go.mod
	go build -C $(<D) -ldflags=-s -o $(abspath $@) github.com/ipfs/kubo/cmd/ipfs && touch $@

.tools/boxo.test: $(wildcard interop/kubo/*)
	go test -C $(<D) -c -o $(abspath $@) && touch $@

help:
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "make %-12s %s\n", $$1, $$2 }' Makefile
