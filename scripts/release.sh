#!/usr/bin/env bash
# Builds the release archives of the commit HEAD. The same commit and Go version give the same bytes.
#
# usage: scripts/release.sh [--output DIRECTORY] [--all | OS/ARCHITECTURE...]
#
# The default platform is this machine's, and the default directory is dist/. It needs git, Go and gzip.
set -euo pipefail

all_platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
repository="$(cd "$(dirname "$0")/.." && pwd)"
output_directory="$repository/dist"
platforms=()

exit_with_usage() {
  echo "release.sh: $1" >&2
  echo "usage: scripts/release.sh [--output DIRECTORY] [--all | OS/ARCHITECTURE...]; platforms: ${all_platforms[*]}" >&2
  exit 2
}

while (($# > 0)); do
  case "$1" in
    --output)
      (($# > 1)) || exit_with_usage "--output needs a directory"
      output_directory="$2"
      shift
      ;;
    --all) platforms+=("${all_platforms[@]}") ;;
    linux/amd64 | linux/arm64 | darwin/amd64 | darwin/arm64) platforms+=("$1") ;;
    *) exit_with_usage "unknown argument $1" ;;
  esac
  shift
done
((${#platforms[@]} > 0)) || platforms=("$(go env GOHOSTOS)/$(go env GOHOSTARCH)")

mkdir -p "$output_directory"
output_directory="$(cd "$output_directory" && pwd)"
cd "$repository"
commit="$(git rev-parse HEAD)"
version="$(git describe --tags --match 'v[0-9]*' --always --abbrev=12 "$commit")"
git diff --quiet HEAD || echo "release.sh: uncommitted changes are not in the archives" >&2

build_directory="$(mktemp -d)"
trap 'rm -rf "$build_directory"' EXIT
git archive "$commit" | tar -x -C "$build_directory"

# write_archive NAME ARGUMENT... runs git archive, which gives every entry the commit's time and a fixed owner.
archive_names=()
write_archive() {
  local name="$1"
  shift
  git -c tar.umask=022 archive --format=tar --prefix="$name/" "$@" | gzip -9 -n >"$output_directory/$name.tar.gz"
  archive_names+=("$name.tar.gz")
  echo "$output_directory/$name.tar.gz"
}

documents=(docs)
while IFS= read -r name; do
  case "$name" in README* | LICENSE*) documents+=("$name") ;; esac
done < <(git ls-tree --name-only "$commit")

for platform in "${platforms[@]}"; do
  CGO_ENABLED=0 GOOS="${platform%/*}" GOARCH="${platform#*/}" GOAMD64=v1 GOARM64=v8.0 GOFLAGS=-mod=readonly GOWORK=off \
    go build -C "$build_directory" -trimpath -buildvcs=false -ldflags='-s -w' -o "$build_directory/bin/hopgate" ./cmd/hopgate
  write_archive "hopgate-$version-${platform/\//-}" --add-file="$build_directory/bin/hopgate" "$commit" "${documents[@]}"
done
write_archive "hopgate-$version-source" "$commit"

checksum_command=(sha256sum)
command -v sha256sum >/dev/null || checksum_command=(shasum -a 256)
(cd "$output_directory" && "${checksum_command[@]}" "${archive_names[@]}" >SHA256SUMS)
