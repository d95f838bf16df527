#!/usr/bin/env bash
# Runs one machine's part of the drill of 3,000 sites. Start it on all machines at once, as root. See journal/where-the-time-goes.md.
#
#   bench/fleet.sh NAME DATA_FOLDER RESULT_FOLDER HOST_PREFIX MACHINES [DRILL FLAGS]
#
# MACHINES has each region's count, such as 33,50,58,67,75,67,75,75. The hosts are HOST_PREFIX0 and up, or from $FIRST.
# $SITES has each region's sites, and $KESTREL is the program. Later flags replace those given here.
set -u
if [ $# -lt 5 ]; then
	sed -n '4s/^# */usage: /p' "$0" >&2
	exit 2
fi
dir=$2/$1 out=$3/$1 prefix=$4 counts=$5
shift 5
if [ -e "$dir" ]; then
	echo "$dir exists: each run needs a new name" >&2
	exit 2
fi
regions=() first=${FIRST:-0}
for count in ${counts//,/ }; do
	regions+=(--region "$(seq -s, -f "$prefix%g" "$first" $((first + count - 1)))")
	first=$((first + count))
done
"${KESTREL:-bin/kestrel}" drill fleet --dir "$dir" "${regions[@]}" --sites "${SITES:-200,300,350,400,450,400,450,450}" --uneven \
	--records 2000000 --value-bytes 200 --max-value-bytes 4096 --writes 100000 --reads 10000 --creates 500 --deletes 200 \
	--handoffs 200 --hosts 150000 --queries 5000 --join-limit 2m --step-limit 2m --json --report "$out.html" "$@" >"$out.json" 2>"$out.txt"
status=$?
for file in machines.json cells.json; do
	[ ! -f "$dir/$file" ] || gzip -c "$dir/$file" >"$out-$file.gz"
done
find "$dir" -name '*.log' -print0 | xargs -0r cat | grep -o 'level=[A-Z]* msg="[^"]*"' | sort | uniq -c | sort -rn | head -n 30 >"$out-logged.txt"
rm -rf "$dir"
exit "$status"
