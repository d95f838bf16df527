#!/usr/bin/env bash
# Plants the bugs in a copy of a commit, and checks that each twin of pairs.txt fails or passes as listed.
#
#   experiments/twincheck/check.sh [COMMIT [BUG...]]      by default HEAD, and every bug
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'git -C "$here" worktree remove --force "$work/tree"; rm -rf "$work"' EXIT
git -C "$here" worktree add --quiet --detach "$work/tree" "${1:-HEAD}"
cd "$work/tree"
git apply --3way --quiet "$here/bugs.patch" || { echo "bugs.patch does not apply: name the commit that last changed it" && exit 1; }
cd internal/lab/drill
go test -c -o "$work/twins"

# try BUG TWIN... [/ TWIN...] prints a line for each twin, with what its checker found.
try() {
	local bug=$1 wanted=FAIL status=0 twin names run got found
	shift
	names=$(printf '%s\n' "$@" | grep -v / | paste -s -d '|')
	run=$(mktemp -d "$work/XXX")
	KESTREL_BUG=$bug TMPDIR=$run "$work/twins" -test.v -test.timeout 10m -test.parallel 2 -test.run "TestTwins/^($names)\$" -twins.all >"$run.log" 2>&1 || true
	rm -rf "$run"
	for twin in "$@"; do
		[ "$twin" != / ] || { wanted=PASS && continue; }
		got=$(sed -n "s|^    --- \([A-Z]*\): TestTwins[A-Za-z]*/$twin (.*|\1|p" "$run.log")
		found=$(awk -v name="/$twin\$" '/^=== / { own = $3 ~ name } own' "$run.log" |
			grep -E -A 1 "\s$twin FAILED: |Problem|Messages: [^H]|unexpected error|^ *panic: " | tr -s ' \t\n' ' ' | cut -c -400) || true
		[ "$got" = "$wanted" ] || { status=1 && printf 'NOT AS LISTED: '; }
		echo "$bug: $twin: $got$found"
	done
	return "$status"
}

export work
export -f try
grep '^[a-z]' "$here/pairs.txt" | awk -v only=" ${*:2} " 'only == "  " || index(only, " " $1 " ")' |
	xargs -L 1 -P "$((($(nproc) + 1) / 2))" bash -c 'try "$@"' try
