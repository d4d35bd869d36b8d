.PHONY: dist install

dist: ## Build binaries, Debian packages, container images and a bill of materials in dist/
	packaging/dist.sh

install: ## Put fernmoor into GOBIN, which by default is ~/go/bin
	CGO_ENABLED=0 go install -trimpath ./cmd/fernmoor
