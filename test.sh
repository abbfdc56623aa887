#!/usr/bin/env bash
# Runs every check: lint, then all tests under the race detector. It needs Go and
# a C compiler, and fetches everything else. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v "$(go env CC)" >/dev/null; then
  echo "installing a C compiler, which the race detector needs" >&2
  sudo=$([ "$(id -u)" = 0 ] || echo sudo)
  $sudo apt-get update -qq && $sudo apt-get install -y -qq gcc
fi

if ! command -v npm >/dev/null; then
  echo "installing node and npm, for the official MCP client" >&2
  sudo=$([ "$(id -u)" = 0 ] || echo sudo)
  $sudo apt-get update -qq && $sudo apt-get install -y -qq nodejs npm
fi

go tool -modfile=tools/go.mod golangci-lint run --allow-parallel-runners ./...

# Many tests start a cluster of their own, so run few packages at a time.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
CGO_ENABLED=1 go test -race -p $((cores / 8 + 1)) -timeout 40m "$@" ./...
