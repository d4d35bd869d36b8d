GATEWAYS ?= 1000
LEAVES ?= 200
ROLLOUT_LEAVES ?= 20
SEED ?= 1
SHIFT ?= 1000
LUCK = $(shell go list ./internal/base/luck)
# Release 0.6.1, and all releases that may share a fleet with this build.
RELEASED := b19cef47
RELEASES ?= $(RELEASED) e2010fdb
BASE ?= $(RELEASED)
BASE_COMMIT := $(shell git rev-parse --short=12 $(BASE) 2>/dev/null)
SCORES ?= out/scores
PREVIOUS := out/releases/$(RELEASED)
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT ?= bin/golangci-lint

.PHONY: build demo bench scoreboard mixed rollback floors acceptance rollout old-manual failover verify verify-leaves mutations test test-real test-simulated test-shifted lint clean

build: ## Build bin/fernmoor and bin/fernlab
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

demo: build ## Show 100 gateways finding one another, a watch following a storm, and the repair
	@bin/fernlab demo --out out/demo

bench: build ## Time a storm on real processes; commits are compared by the last five lines
	@bin/fernlab bench --gateways $(GATEWAYS) --seed $(SEED) $(if $(CERTIFICATES),--certificates) --out out/bench

# BASE is a commit, and SCORE holds flags such as --gateways 300 or --seeds 5.
scoreboard: build out/builds/$(BASE_COMMIT)/fernlab ## Simulate storms and search for denials, on this build and on BASE
	@bin/fernlab scoreboard --base out/builds/$(BASE_COMMIT)/fernlab --keep $(SCORES) $(SCORE)

mixed: ## Build fernlab programs in out/_mixed whose simulated fleets run the last release on a share of their gateways
	scripts/build-mixed.sh $(RELEASED) 10 50 90 100

rollback: ## Play the outage record's random histories with each release's own code
	set -e; for release in $(RELEASES); do scripts/test-rollback.sh $$release -seeds 2000; done

out/builds/%/fernlab:
	mkdir -p $(@D)/source
	git archive $* | tar -x -C $(@D)/source
	cd $(@D)/source && CGO_ENABLED=0 go build -trimpath -buildvcs=false -o .. ./cmd/fernlab
	rm -r $(@D)/source

floors: build ## Measure this machine's floors of CPU, and print the agent's own figures beside them
	@mkdir -p out
	go test ./internal/lab/measure/cost -run '^$$' -bench . > out/floors.txt
	@bin/fernlab cost --center --floors out/floors.txt --seed $(SEED)

acceptance: build ## Real processes repair from a line, a storm, swapped addresses and garbage
	bin/fernlab generate acceptance --gateways $(GATEWAYS) --seed $(SEED) --out out/acceptance/scenario
	bin/fernlab run out/acceptance/scenario --out out/acceptance

# The source and program of an earlier release, by its commit.
out/releases/%/fernmoor:
	mkdir -p $(@D)
	git archive $* | tar -x -C $(@D)
	cd $(@D) && go build -buildvcs=false -o fernmoor ./cmd/fernmoor

rollout: build $(RELEASES:%=out/releases/%/fernmoor) ## Upgrade 200 processes with leaves from each release under load, roll a later build out and back, and return to the release
	rm -rf out/rollout && mkdir -p out/rollout
	scripts/build-next.sh out/rollout/next
	set -e; for release in $(RELEASES); do \
		bin/fernlab rollout --previous out/releases/$$release/fernmoor --next out/rollout/next --leaves $(ROLLOUT_LEAVES) --seed $(SEED) --out out/rollout; \
	done

old-manual: build $(PREVIOUS)/fernmoor ## Run the programs and commands in the manual of the last release against this build
	scripts/old-manual.sh $(PREVIOUS)

failover: build ## A client with two agents follows 200 processes through a storm, a cut and restarts
	bin/fernlab failover --seed $(SEED) --out out/failover

verify: build ## Check the promises from outside, with code that shares nothing with the rest
	go build -o bin/verify ./verify
	bin/verify --gateways $(GATEWAYS) --seed $(SEED); keyed=$$?; \
	bin/verify --gateways $(GATEWAYS) --seed $(SEED) --certificates --only partition,site,theft,merge; certified=$$?; \
	bin/verify --gateways 30 --leaves $(LEAVES) --seed $(SEED) --only "leaf storm,nat,site off" && exit $$((keyed ? keyed : certified))

verify-leaves: build ## Play every phase of leaves, which takes an hour, and measure their costs beside MQTT
	go build -o bin/verify ./verify
	bin/verify --gateways 30 --leaves $(LEAVES) --seed $(SEED) --only costs; costs=$$?; \
	bin/verify --gateways 30 --leaves $(LEAVES) --seed $(SEED) --certificates && exit $$costs

mutations: ## Take each safeguard against a false denial out in turn, and demand that its test fails
	go run ./scripts/mutate

# Tests on real sockets mostly wait, and simulated ones only compute. Side by side, with the latter
# giving way, they keep a small machine full. Vetting is left to lint.
SIMULATED = ./internal/lab/run/sim ./internal/lab/judge/chaos ./internal/lab/judge/check ./internal/protocol/... ./internal/runtime/batch ./internal/runtime/health
# On two cores, the simulator's packages take far longer than the 10 minutes that Go allows by default.
TEST_TIMEOUT = -timeout 80m

test: ## Run the tests
	@go build ./...
	@$(MAKE) --no-print-directory --keep-going -j2 test-real test-simulated

test-real:
	@go test -vet=off $(TEST_TIMEOUT) $(filter-out $(shell go list $(SIMULATED)),$(shell go list ./...))

test-simulated:
	@GOGC=300 nice go test -vet=off $(TEST_TIMEOUT) $(SIMULATED)

test-shifted: ## Run the tests that use the simulator, with SHIFT added to every seed
	@GOGC=300 go test -vet=off $(TEST_TIMEOUT) $$(go list -test -f '{{range .Deps}}{{if eq . "$(LUCK)"}}{{$$.ImportPath}}{{end}}{{end}}' ./... | sed -n 's/\.test$$//p') -shift $(SHIFT)

lint: $(GOLANGCI_LINT) ## Vet and lint all code, tests included
	go vet ./...
	$(GOLANGCI_LINT) run

bin/golangci-lint:
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

clean: ## Remove all that the other targets made
	rm -rf bin dist out

-include packaging/dist.mk
