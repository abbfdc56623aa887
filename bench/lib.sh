# shellcheck shell=bash
# What the experiments share. They need jq, and take these from the environment:
#
#   MEWS      the binary to measure (default: build one)
#   RESULTS   a directory in which to keep logs and timelines (default: keep none)
#   TMPDIR    where the nodes keep their data
#   PORT      the nodes listen on the ports above this (default 7400)
set -euo pipefail

data=$(mktemp -d)
results=${RESULTS:-$data}
mkdir -p "$results"
trap 'exec 2>/dev/null; kill -KILL $(jobs -p) || true; wait; rm -rf "$data"' EXIT
if [[ -z ${MEWS:-} ]]; then
  MEWS=$data/mews
  go build -C "$(dirname "$0")/.." -o "$MEWS" ./cmd/mews
fi

addr() { echo "127.0.0.1:$((${PORT:-7400} + $1))"; }
addrs() { for i in $(seq "$1"); do addr "$i"; done | paste -sd,; }
now() { date +%s.%N; }
status() { "$MEWS" status --json --shards; }

# start_node I starts node nI. Nodes 1, 4, 7... are in one zone.
start_node() {
  "$MEWS" node --name "n$1" --zone "z$(($1 % 3))" --addr "$(addr "$1")" --dir "$data/n$1" --join "$(addr 1)" 2>>"$results/n$1.log" &
  pids[$1]=$!
}

# kill_node I is a crash.
kill_node() { kill -KILL "${pids[$1]}" && wait "${pids[$1]}" 2>/dev/null || true; }

# found NODES [flags of mews init]
found() {
  for i in $(seq "$1"); do start_node "$i"; done
  MEWS_ADDR=$(addrs "$1") && export MEWS_ADDR
  "$MEWS" init "${@:2}"
}

# play NAME [flags of mews bench] starts a bench, and returns once its agents are at work.
play() {
  rm -f "$results/$1.timeline"
  "$MEWS" bench --json --timeline "$results/$1.timeline" "${@:2}" >"$results/$1.json" 2>"$results/$1.log" &
  bench=$!
  until [[ -s $results/$1.timeline ]]; do
    kill -0 $bench 2>/dev/null || { cat "$results/$1.log" >&2; exit 1; }
    sleep 0.2
  done
}

# finish NAME PID ends a bench, and prints its verdict.
finish() {
  kill -INT "$2"
  wait "$2" || true
  jq -r --arg name "$1" '"\($name): \(.landed) landed, \(.errors) errors, \(.refusals) refusals, \(.wrong_answers) wrong answers"' "$results/$1.json"
}

# between LABEL FROM TO NAME... sums up a stretch of the timelines of some benches.
between() {
  (cd "$results" && printf '%s.timeline\n' "${@:4}" | xargs cat) |
    jq -rs --arg what "$1" --argjson from "$2" --argjson to "$3" --argjson benches $(($# - 3)) '
      map(select(.unix > $from and .unix - 1 < $to)) | (length / $benches) as $seconds
      | def rate(f): map(f) | add / $seconds * 10 | round / 10;
        (map(.read_us[]?) | sort_by(-.[0])) as $times | ($times | map(.[1]) | add / 100) as $tail
      | first(foreach $times[] as [$us, $count] (0; . + $count; select(. > $tail) | $us / 100 | round / 10)) as $p99
      | "\($what): \(rate(.commits)) commits/s, \(rate(.reads) | round) reads/s, \(rate(.refusals)) refusals/s, \(map(.errors) | add) errors;"
      + " read p99 \($p99) ms, \(map(.read_p99_ms) | max | round) in the worst second;"
      + " slowest commit \(map(.commit_max_ms) | max | round) ms, longest gap \(map(.commit_gap_ms) | max) ms"'
}

# spread prints how far the emptiest and the fullest node are from the mean.
spread() {
  status | jq -r '(.nodes | map(select(.up))) as $up
    | def range(f): $up | map(f) | (add / length + 1e-9) as $mean | "\(min / $mean * 100 | round)-\(max / $mean * 100 | round)%";
    "\($up | length) nodes, \(.shards) shards, \(.under_replicated) under-replicated;"
    + " bytes \(range(.bytes)), load \(range(.load)), leaders \(range(.leaders)) of the mean"'
}
