#!/usr/bin/env bash
# Runs every check: lint, then all tests under the race detector. It needs Go,
# and fetches everything else. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")"

# Each program that the tests need, with the packages that have it: a compiler for the race
# detector, npm for the official MCP client, the tools that are run in a mount, and a browser.
missing=()
for need in "$(go env CC):gcc" "npm:nodejs npm" git:git rg:ripgrep make:make patch:patch fusermount3:fuse3 chromium:chromium; do
  command -v "${need%:*}" >/dev/null || missing+=("${need#*:}")
done
if ((${#missing[@]})); then
  echo "installing ${missing[*]}, which the tests need" >&2
  sudo=$([ "$(id -u)" = 0 ] || echo sudo)
  # shellcheck disable=SC2068 # one entry may name several packages
  $sudo apt-get update -qq && $sudo apt-get install -y -qq ${missing[@]}
fi

go tool -modfile=tools/go.mod golangci-lint run --allow-parallel-runners ./...

# For each large allocation the race detector maps memory afresh, which stalls the whole
# process, and with it a cluster's worth of nodes. This has it clear what it has instead.
export GORACE="clear_shadow_mmap_threshold=1073741824 ${GORACE:-}"

# Many tests start a cluster of their own, so run few at a time.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
CGO_ENABLED=1 go test -race -p $((cores / 16 + 1)) -parallel $((cores / 8 + 2)) -timeout 40m "$@" ./...
