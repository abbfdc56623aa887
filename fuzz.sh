#!/usr/bin/env bash
# Fuzzes every target in turn: ./fuzz.sh [TIME_FOR_EACH [NAME_PATTERN]]
# An input that fails is left in its package's testdata/fuzz, where `go test`
# runs it from then on: commit it with the fix. GOMAXPROCS limits the cores.
set -euo pipefail
cd "$(dirname "$0")"

log=$(mktemp)
trap 'rm -f "$log"' EXIT
status=0
while IFS=: read -r file declaration; do
  target=${declaration#func }
  [[ $target =~ ${2:-} ]] || continue
  echo "== $target in $(dirname "$file")"
  # A live node never runs the same way twice, so shrinking its inputs would take all the time.
  go test -run '^$' -fuzz "^$target\$" -fuzztime "${1:-30s}" -fuzzminimizetime 20x "$(dirname "$file")" | tee "$log" ||
    # Go sometimes reports the end of -fuzztime itself as a failure, with this line and no input.
    { grep -qx '    context deadline exceeded' "$log" && ! grep -q 'Failing input' "$log"; } || status=1
done < <(grep -rEo --include='*_test.go' '^func Fuzz\w+' . | sort)
exit $status
