#!/bin/bash
# Takes the place of mews, and kills its hooks. The file "plan" beside it says how many to spare
# first, how many to kill, and at what moment.
dir=$(dirname "$(readlink -f "$0")")
[ "$1" = hook ] || exec -a "$0" "$dir/real/mews" "$@"
read -r spare kill moment <"$dir/plan"
for ((n = 0; ; n++)); do mkdir "$dir/hooks/$n" 2>/dev/null && break; done
((n >= spare && n < spare + kill)) || exec "$dir/real/mews" "$@"

touch "$dir/killed"
case $moment in
before-asking) ;;
before-printing) "$dir/real/mews" "$@" >/dev/null ;;
while-printing) "$dir/real/mews" "$@" | head -c 150 ;;
after-printing) "$dir/real/mews" "$@" ;;
esac
kill -KILL $$
