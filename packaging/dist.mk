.PHONY: dist

dist: ## Build binaries, Debian packages, container images and a bill of materials in dist/
	packaging/dist.sh
