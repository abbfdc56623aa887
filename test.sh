#!/usr/bin/env bash
# Runs every check: lint, then all tests under the race detector. It needs Go,
# and fetches everything else. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")"

# Each program that the tests need, with the packages that have it: a compiler for the race
# detector, npm for the official MCP client and the coding agents, the tools that are run in a mount or a recipe, and a browser.
missing=()
for need in "$(go env CC):gcc" "npm:nodejs npm" git:git curl:curl jq:jq rg:ripgrep make:make patch:patch python3:python3 fusermount3:fuse3 chromium:chromium; do
  command -v "${need%:*}" >/dev/null || missing+=("${need#*:}")
done
if ((${#missing[@]})); then
  echo "installing ${missing[*]}, which the tests need" >&2
  sudo=$([ "$(id -u)" = 0 ] || echo sudo)
  # shellcheck disable=SC2068 # one entry may name several packages
  $sudo apt-get update -qq && $sudo apt-get install -y -qq ${missing[@]}
fi

# For each large allocation the race detector maps memory afresh, which stalls the whole
# process, and with it a cluster's worth of nodes. This has it clear what it has instead.
export GORACE="clear_shadow_mmap_threshold=1073741824 ${GORACE:-}" CGO_ENABLED=1

# What cannot tell a busy machine from an idle one starts first, and together: lint, the compiler,
# which -p would hold back below, and the simulation. All other tests wait for lint and the compiler.
# Only chaos waits for the simulation too: the rest, fault tests among them, may run beside it.
sim=./internal/verify/sim
go tool -modfile=tools/go.mod golangci-lint run --allow-parallel-runners ./... &
lint=$!
go list -race -test -deps -export ./... >/dev/null || true # go test will say what does not build
go test -race -timeout 40m "$@" $sim &
simulation=$!

failed=0
wait $lint || failed=1

# Many of the other tests start a cluster on real time, so run few at once.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
chaos=./internal/verify/chaos
others=$(go list -e ./... | grep -v -e "${sim#.}\$" -e "${chaos#.}\$")
# shellcheck disable=SC2086 # one word for each package
go test -race -p $((cores / 16 + 1)) -parallel $((cores / 8 + 2)) -timeout 70m "$@" $others || failed=1
wait $simulation || failed=1

# Each of these keeps several cores busy, and demands progress in real time. So they have the machine to themselves.
go test -race -parallel $((cores / 32 + 2)) -timeout 40m "$@" $chaos || failed=1
exit $failed
