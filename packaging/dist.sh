#!/usr/bin/env bash
# Builds a static binary and a Debian package for each kind of gateway, in dist/.
# Needs Go and dpkg-deb. The same commit and Go release give the same bytes.
#
#   VERSION=1.2.0    overrides the version that the source states
#   TARGETS="arm64"  builds only some of amd64, arm64 and armv7
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

command -v dpkg-deb >/dev/null || { echo "dist.sh: dpkg-deb is missing: install the dpkg package" >&2; exit 1; }

export CGO_ENABLED=0 SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

# The version names the commit wherever git can tell it, whatever GOFLAGS says.
buildvcs=$(git rev-parse HEAD >/dev/null 2>&1 && echo auto || echo false)

build() {
	go build -buildvcs="$buildvcs" -trimpath -ldflags "-s -w -X fernmoor.example/fernmoor/internal/base/build.override=${VERSION:-}" -o "$1" ./cmd/fernmoor
}

# The licenses of all that is linked in must travel with it.
notices() {
	echo "The fernmoor program contains the following software."
	{
		echo "go $(go env GOROOT)"
		GOOS=linux go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/fernmoor
	} | LC_ALL=C sort -u | while read -r name dir; do
		printf '\n==== %s\n\n' "$name"
		find "$dir/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -print0 |
			LC_ALL=C sort -z | xargs -0r cat
	done
}

# stage_common lays out all of the package but the binary and its control file.
stage_common() {
	local root=$stage/root
	install -Dm644 packaging/fernmoor.service "$root/lib/systemd/system/fernmoor.service"
	install -Dm644 packaging/agent.toml "$root/etc/fernmoor/agent.toml"
	install -Dm644 -t "$root/usr/share/doc/fernmoor" docs/*.*
	notices >"$root/usr/share/doc/fernmoor/copyright"
	gzip -9n <CHANGELOG.md >"$root/usr/share/doc/fernmoor/changelog.gz"
	"$stage/fernmoor" completion bash | install -Dm644 /dev/stdin "$root/usr/share/bash-completion/completions/fernmoor"
	"$stage/fernmoor" completion zsh | install -Dm644 /dev/stdin "$root/usr/share/zsh/vendor-completions/_fernmoor"
	"$stage/fernmoor" completion fish | install -Dm644 /dev/stdin "$root/usr/share/fish/vendor_completions.d/fernmoor.fish"
	install -Dm755 -t "$root/DEBIAN" packaging/deb/{postinst,prerm,postrm}
	echo /etc/fernmoor/agent.toml >"$root/DEBIAN/conffiles"
}

package() {
	local binary=$1 architecture=$2 root=$stage/root
	install -Dm755 "$binary" "$root/usr/bin/fernmoor"
	sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@SIZE@/$(du -sk --apparent-size --exclude DEBIAN "$root" | cut -f1)/" \
		packaging/deb/control >"$root/DEBIAN/control"
	(cd "$root" && find lib usr -type f | LC_ALL=C sort | xargs md5sum >DEBIAN/md5sums)
	dpkg-deb --root-owner-group -Zxz --build "$root" "dist/fernmoor_${version}_$architecture.deb" >/dev/null
}

rm -rf dist
mkdir dist
build "$stage/fernmoor"
version=$("$stage/fernmoor" --version | awk '{print $NF}')
stage_common
for target in ${TARGETS:-amd64 arm64 armv7}; do
	case $target in
	amd64 | arm64) go_arch=$target deb_arch=$target ;;
	armv7) go_arch=arm deb_arch=armhf ;;
	*) echo "dist.sh: target $target is not amd64, arm64 or armv7" >&2 && exit 2 ;;
	esac
	echo "Building fernmoor $version for linux $target" >&2
	GOOS=linux GOARCH=$go_arch GOARM=7 build "dist/fernmoor-linux-$target"
	package "dist/fernmoor-linux-$target" "$deb_arch"
done
cp "$stage/root/usr/share/doc/fernmoor/copyright" dist/NOTICES
cd dist
sha256sum fernmoor* >SHA256SUMS
ls -lh
