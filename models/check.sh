#!/usr/bin/env bash
# Checks each model exhaustively with Spin, and checks that Spin rejects each broken variant.
# It needs spin and a C compiler.
set -euo pipefail
models=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# search MODEL BROKEN [NAME=VALUE...] expects no error if BROKEN is 0, and a failed assertion if not.
search() {
	local model=$1 broken=$2 optimize=-O2 report
	shift 2
	cd "$(mktemp -d "$work/XXXXXX")"
	[ "$broken" = 0 ] || optimize=-O0
	spin -DBROKEN="$broken" "${@/#/-D}" -a "$models/$model.pml"
	"${CC:-cc}" -w "$optimize" -DSAFETY -DNOREDUCE -DMEMLIM=4000 -o pan pan.c
	report=$(./pan -n -w24 -m2000000 2>&1) || true
	if [ "$broken" = 0 ] && grep -q 'errors: 0' <<<"$report" && ! grep -qi 'not completed\|too small\|out of memory' <<<"$report"; then
		echo "$model $*: holds in all $(awk '/states, stored/ { print $1 }' <<<"$report") states"
	elif [ "$broken" != 0 ] && grep -q 'assertion violated' <<<"$report"; then
		echo "$model $*: rejects broken variant $broken"
	else
		printf '%s\n%s\n' "$report" "$model $* BROKEN=$broken: FAILED"
		return 1
	fi
}

# check queues a search. They all run at the end, several at a time.
check() { echo "$*" >>"$work/queue"; }

# The long searches come first, and take up to 3 GB each.
check recovery 0 N=3 TERMS=3 STANDS=7 ROLLED=1 WIPED=1
check recovery 0 N=5 TERMS=3 STANDS=12 ROLLED=1 WIPED=0 REBOOTS=0
check recovery 0 N=3 TERMS=3 STANDS=6 ROLLED=0 WIPED=1 REBOOTS=0 PARKED=1 RESEATED=1

check recovery 0 N=5 TERMS=2 STANDS=12 ROLLED=1 WIPED=0
check recovery 0 N=5 TERMS=2 STANDS=4 ROLLED=1 WIPED=16
check recovery 0 N=4 TERMS=2 STANDS=12 ROLLED=0 WIPED=3
check recovery 0 N=4 TERMS=2 STANDS=12 ROLLED=1 WIPED=2
for broken in 1 2; do check recovery $broken N=3 TERMS=3 STANDS=7 ROLLED=1 WIPED=1; done
check recovery 3 N=5 TERMS=2 STANDS=12 ROLLED=1 WIPED=0
check recovery 4 N=5 TERMS=2 STANDS=4 ROLLED=0 WIPED=19
for broken in 5 6 9; do check recovery $broken N=5 TERMS=3 STANDS=12 ROLLED=1 WIPED=0 REBOOTS=0; done
for broken in 0 7 8; do check recovery $broken N=5 TERMS=2 STANDS=4 ROLLED=3 WIPED=0; done
for broken in 0 9; do check recovery $broken N=4 TERMS=3 STANDS=12 ROLLED=0 WIPED=3 REBOOTS=0; done
for broken in 0 10; do check recovery $broken N=5 TERMS=2 STANDS=12 ROLLED=1 WIPED=0 REBOOTS=1 RESEATED=1; done
check recovery 0 N=5 TERMS=2 STANDS=4 ROLLED=3 WIPED=0 RESEATED=1
check recovery 0 N=3 TERMS=3 STANDS=5 ROLLED=1 WIPED=1 REBOOTS=0 RESEATED=1

# A set of voters has one bit for each site.
for broken in 0 7; do check recovery $broken N=6 FIRST=15 SECOND=55 TERMS=2 STANDS=1 ROLLED=5 WIPED=0 REBOOTS=0 LATE=1 APART=8; done
for broken in 0 19; do check recovery $broken N=6 TERMS=2 STANDS=4 ROLLED=3 WIPED=0 REBOOTS=63; done
check recovery 0 N=6 TERMS=2 STANDS=12 ROLLED=1 WIPED=16 REBOOTS=0
check recovery 0 N=6 FIRST=63 SECOND=31 TERMS=2 STANDS=4 ROLLED=3 WIPED=0 REBOOTS=0
for broken in 0 20; do check recovery $broken N=6 FIRST=63 SECOND=31 TERMS=2 STANDS=12 ROLLED=1 WIPED=0 REBOOTS=0 LATE=1 APART=16; done
check recovery 0 N=6 FIRST=31 SECOND=63 TERMS=2 STANDS=4 ROLLED=3 WIPED=0 REBOOTS=0
check recovery 0 N=5 FIRST=31 SECOND=15 TERMS=2 STANDS=4 ROLLED=5 WIPED=0 REBOOTS=0
check recovery 0 N=5 FIRST=15 SECOND=31 TERMS=2 STANDS=4 ROLLED=5 WIPED=0 REBOOTS=0
for broken in 0 14; do check recovery $broken N=5 FIRST=7 SECOND=26 TERMS=2 STANDS=2 ROLLED=2 WIPED=1 REBOOTS=0 LATE=1 APART=4 MAPS=1; done
for broken in 0 14; do check recovery $broken N=7 FIRST=31 SECOND=98 TERMS=2 STANDS=2 ROLLED=2 WIPED=5 REBOOTS=0 LATE=1 APART=24 MAPS=1; done
for broken in 0 11 12; do check recovery $broken N=3 TERMS=3 STANDS=7 ROLLED=0 WIPED=1 REBOOTS=0 PARKED=1; done
check recovery 13 N=3 TERMS=3 STANDS=6 ROLLED=0 WIPED=1 REBOOTS=0 PARKED=1 RESEATED=1
for broken in 0 11; do check recovery $broken N=5 TERMS=3 STANDS=5 ROLLED=16 WIPED=0 REBOOTS=0 PARKED=1 APART=29; done
check recovery 15 N=5 TERMS=3 STANDS=12 ROLLED=0 WIPED=0 REBOOTS=0 PARKED=1
for broken in 0 16 17 18; do check recovery $broken N=3 TERMS=3 STANDS=3 ROLLED=0 WIPED=0 REBOOTS=0 PARKED=1 RESEATED=1 ABSENT=4; done
check recovery 0 N=4 TERMS=3 STANDS=3 ROLLED=0 WIPED=0 REBOOTS=0 PARKED=1 RESEATED=1 ABSENT=8
for broken in 0 16; do check recovery $broken N=5 TERMS=3 STANDS=7 ROLLED=0 WIPED=0 REBOOTS=0 PARKED=1 RESEATED=1 ABSENT=24; done

for broken in 0 22 23 24; do check recovery $broken N=6 WITNESS=32 TERMS=2 STANDS=4 ROLLED=3 WIPED=0 REBOOTS=32; done
check recovery 21 N=6 WITNESS=16 TERMS=2 STANDS=16 ROLLED=0 WIPED=0 REBOOTS=0
check recovery 0 N=6 WITNESS=32 TERMS=2 STANDS=4 ROLLED=32 WIPED=1 REBOOTS=0
check recovery 0 N=6 WITNESS=32 TERMS=2 STANDS=4 ROLLED=1 WIPED=32 REBOOTS=0
check recovery 0 N=6 WITNESS=32 TERMS=2 STANDS=12 ROLLED=0 WIPED=0 REBOOTS=0
check recovery 0 N=6 WITNESS=32 FIRST=63 SECOND=31 TERMS=2 STANDS=4 ROLLED=1 WIPED=0 REBOOTS=0 LATE=1 APART=8
check recovery 0 N=6 WITNESS=32 FIRST=31 SECOND=63 TERMS=2 STANDS=4 ROLLED=1 WIPED=0 REBOOTS=0 LATE=1 APART=8
check recovery 25 N=6 WITNESS=32 FIRST=63 SECOND=62 TERMS=2 STANDS=4 ROLLED=0 WIPED=0 REBOOTS=0
check recovery 0 N=7 WITNESS=96 FIRST=63 SECOND=95 TERMS=2 STANDS=4 ROLLED=0 WIPED=0 REBOOTS=0 APART=24
check recovery 0 N=7 WITNESS=32 FIRST=63 SECOND=126 TERMS=2 STANDS=4 ROLLED=0 WIPED=0 REBOOTS=0 APART=24

check permit 0
for broken in 1 2 3 4 5 6 7 8 9; do check permit $broken; done
for broken in 0 10 11 12 13 14; do check permit $broken SECOND=1; done

check move 0 N=3 EPOCHS=4
for broken in 1 2 3 4; do check move $broken N=3 EPOCHS=4; done
for broken in 0 1 2 3 4 5 6; do check retire $broken N=4 EPOCHS=4; done

check founding 0 WIPES=3
for broken in 1 2 3 4 5 6 7; do check founding $broken WIPES=3; done

export models work
export -f search
xargs -L 1 -P "$((($(getconf _NPROCESSORS_ONLN) + 3) / 4 + 1))" bash -euo pipefail -c 'search "$@"' search <"$work/queue"
