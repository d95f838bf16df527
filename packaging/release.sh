#!/usr/bin/env bash
# Builds static archives, Debian packages and OCI images into dist/. It needs only Go.
# The arguments are platforms such as linux/amd64. The version is the changelog's newest.
set -euo pipefail
cd "$(dirname "$0")/.."

nfpm=github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.47.0
platforms=("$@")
[ $# -gt 0 ] || platforms=(linux/amd64 linux/arm64 darwin/arm64)
version=$(awk '/^## [0-9]/ { print $2; exit }' CHANGELOG.md)
export CGO_ENABLED=0

# The licences of the modules in the binary travel with it.
notices() {
	GOOS=$1 go list -tags grpcnotrace -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/kestrel |
		sort -u | while read -r module dir; do
		printf '\n===== %s =====\n\n' "$module"
		find "$dir" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'notice*' -o -iname 'copying*' \) -exec cat {} +
	done
}

rm -rf dist
stage=dist/kestrel
mkdir -p "$stage/completions"
packaging/manual.sh dist/manual
cp -R LICENSE dist/manual/* packaging/system "$stage"
for shell in bash zsh fish; do
	go run ./cmd/kestrel completion "$shell" >"$stage/completions/kestrel.$shell"
done

for platform in "${platforms[@]}"; do
	os=${platform%/*} arch=${platform#*/}
	GOOS=$os GOARCH=$arch go build -tags grpcnotrace -trimpath -o "$stage/kestrel" \
		-ldflags "-s -w -X $(go list -m)/internal/shared/release.packaged=$version" ./cmd/kestrel
	notices "$os" >"$stage/THIRD-PARTY"
	tar -C dist -czf "dist/kestrel_${version}_${os}_$arch.tar.gz" kestrel
	if [ "$os" = linux ]; then
		VERSION=$version ARCH=$arch go run "$nfpm" package --config packaging/nfpm.yaml --packager deb --target dist
		go run ./packaging/image "$stage" "$version" "$arch" >"dist/kestrel_${version}_$arch.oci.tar"
	fi
done

rm -r "$stage" dist/manual
cd dist
shasum -a 256 kestrel_* | tee SHA256SUMS
