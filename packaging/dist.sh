#!/usr/bin/env bash
# Builds a static binary, a Debian package and a container image for each kind of gateway, in dist/.
# It adds the command for laptops, and a bill of materials.
# Needs Go and dpkg-deb. The same commit and Go release give the same bytes.
#
#   VERSION=1.2.0    overrides the version that the source states
#   TARGETS="arm64"  builds only some of amd64, arm64 and armv7
#   LAPTOPS=""       builds only some of windows-amd64, windows-arm64, macos-amd64 and macos-arm64
#   DIST=folder      is made and used instead of dist
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

command -v dpkg-deb >/dev/null || { echo "dist.sh: dpkg-deb is missing: install the dpkg package" >&2; exit 1; }

export CGO_ENABLED=0 SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
previous=0.6.1 # The earliest release that this one runs beside.
dist=${DIST:-dist} stage=$(mktemp -d)
root=$stage/fernmoor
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
		for system in linux windows darwin; do
			GOOS=$system go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/fernmoor
		done
	} | LC_ALL=C sort -u | while read -r name dir; do
		printf '\n==== %s\n\n' "$name"
		find "$dir/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' -o -iname 'edl-*' \) -print0 |
			LC_ALL=C sort -z | xargs -0r cat
	done
}

# stage_docs installs the manual. A link to what is only in the source becomes that file's name.
stage_docs() {
	local docs=$root/usr/share/doc/fernmoor
	install -Dm644 -t "$docs" docs/*.* CHANGELOG.md
	sed -Ei 's|\]\(\.\./CHANGELOG|](CHANGELOG|g; s|\]\(docs/|](|g; s,\]\((README\.md|journal/),](../\1,g; s|\[([^]]*)\]\(\.\./([^)#]*)[^)]*\)|\1 (`\2` in the source)|g' "$docs"/*.md
	cp "$stage/notices" "$docs/copyright"
	gzip -9n <CHANGELOG.md >"$docs/changelog.gz"
}

# stage_files lays out all of the package but its binary and its scripts.
stage_files() {
	stage_docs
	install -Dm644 packaging/fernmoor.service "$root/lib/systemd/system/fernmoor.service"
	install -Dm644 packaging/sysctl.conf "$root/usr/lib/sysctl.d/60-fernmoor.conf"
	install -Dm644 packaging/agent.toml "$root/usr/share/fernmoor/agent.toml"
	install -d "$root/etc/fernmoor"
	"$stage/program" completion bash | install -Dm644 /dev/stdin "$root/usr/share/bash-completion/completions/fernmoor"
	"$stage/program" completion zsh | install -Dm644 /dev/stdin "$root/usr/share/zsh/vendor-completions/_fernmoor"
	"$stage/program" completion fish | install -Dm644 /dev/stdin "$root/usr/share/fish/vendor_completions.d/fernmoor.fish"
}

# package BINARY ARCHITECTURE
package() {
	local size file
	install -Dm755 "$1" "$root/usr/bin/fernmoor"
	# As Debian's policy counts it. A folder's own size would depend on the file system.
	size=$(find "$root" -name DEBIAN -prune -o -printf '%y %s\n' | awk '{ kib += $1 == "d" ? 1 : int(($2 + 1023) / 1024) } END { print kib }')
	for file in packaging/deb/*; do
		sed -e '/^#COMMON#$/{r packaging/common.sh' -e 'd}' "$file" |
			sed "s/@VERSION@/$version/g; s/@WIRE@/$wire/g; s/@PREVIOUS@/$previous/g; s/@ARCHITECTURE@/$2/; s/@SIZE@/$size/" |
			install -Dm755 /dev/stdin "$root/DEBIAN/${file##*/}"
	done
	chmod 644 "$root/DEBIAN/control"
	(cd "$root" && find lib usr -type f | LC_ALL=C sort | xargs md5sum >DEBIAN/md5sums)
	dpkg-deb --root-owner-group -Z"${DPKG_DEB_COMPRESSOR_TYPE:-xz}" --build "$root" "$dist/fernmoor_${version}_$2.deb" >/dev/null
}

[ -n "${DIST:-}" ] || rm -rf dist
mkdir "$dist"
build "$stage/program"
version=$("$stage/program" --version | awk '{print $NF}')
wire=$("$stage/program" upgrade wire)
notices >"$stage/notices"
stage_files
programs=()
for target in ${TARGETS:-amd64 arm64 armv7}; do
	case $target in
	amd64 | arm64) go_arch=$target deb_arch=$target platform=linux/$target ;;
	armv7) go_arch=arm deb_arch=armhf platform=linux/arm/v7 ;;
	*) echo "dist.sh: target $target is not amd64, arm64 or armv7" >&2 && exit 2 ;;
	esac
	echo "Building fernmoor $version for linux $target" >&2
	GOOS=linux GOARCH=$go_arch GOARM=7 build "$dist/fernmoor-linux-$target"
	package "$dist/fernmoor-linux-$target" "$deb_arch"
	go run ./packaging/image "$dist/fernmoor-linux-$target" "$stage/notices" "$platform" "$version" "$SOURCE_DATE_EPOCH" >"$dist/fernmoor-image-$target.tar"
	programs+=("$dist/fernmoor-linux-$target")
done
for laptop in ${LAPTOPS-windows-amd64 windows-arm64 macos-amd64 macos-arm64}; do
	case $laptop in
	windows-amd64 | windows-arm64) go_os=windows suffix=.exe ;;
	macos-amd64 | macos-arm64) go_os=darwin suffix= ;;
	*) echo "dist.sh: laptop $laptop is not windows or macos, with -amd64 or -arm64" >&2 && exit 2 ;;
	esac
	echo "Building fernmoor $version for ${laptop/-/ }" >&2
	GOOS=$go_os GOARCH=${laptop#*-} build "$dist/fernmoor-$laptop$suffix"
	programs+=("$dist/fernmoor-$laptop$suffix")
done
go run ./packaging/sbom "$version" "${programs[@]}" >"$dist/fernmoor.cdx.json"
cp "$stage/notices" "$dist/NOTICES"
cd "$dist"
sha256sum fernmoor* >SHA256SUMS
ls -lh
