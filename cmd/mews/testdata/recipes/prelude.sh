# What runs before the recipes of each document, in a copy of the source.
set -Eeo pipefail
# The shell does not stop for a failure in "export X=$(...)", so each one is also written down.
trap 'echo "$RECIPE: exit $? from $BASH_COMMAND" >>"$VERDICT"' ERR
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT

git init -q
git add -A
git -c user.name=test -c user.email=test@example.com commit -qm 'The source'
export REMOTE=$PWD

# new_cluster FLAGS... starts an empty cluster, and points MEWS_ADDR and MEWS_TOKEN at it.
new_cluster() {
  unset MEWS_ADDR MEWS_TOKEN
  CLUSTER=$(mktemp -d)
  mkfifo "$CLUSTER.out"
  mews dev --dir "$CLUSTER" "$@" >"$CLUSTER.out" &
  read -r exports <"$CLUSTER.out"
  eval "$exports"
}

# shown FILE COMMAND runs a line of a console block in this shell, and keeps what it printed.
shown() { eval "$2" >"$1" 2>&1 || true; cat "$1"; }
