#!/usr/bin/env bash
# Runs one drill and prints its main figures on one line.
# Usage: bench/failover.sh LABEL DRILL [FLAGS...]; KESTREL names the binary (default bin/kestrel).
set -uo pipefail
label=$1
shift
"${KESTREL:-bin/kestrel}" drill "$@" --json 2>/dev/null | tail -n 1 | jq -r --arg name "$label" '
	def t: "\(.p50)/\(.p99)/\(.max)";
	"\($name) \(if .passed then "ok" else "FAILED" end) moved \(.records_moved)/\(.records_affected)" +
	" violations \(.violations) false \(.false_failovers) grant \(.grant_gap_ms | t) gap \(.write_gap_ms | t)" +
	" at \([(.breakdown // [])[:3][].at_ms.p99] | map(tostring) | join(","))" +
	" write \(.write_ms.p50) over \(.write_over_quorum_ms | t) stall \(.stall_ms.p99) w/s \(.writes_per_s)" +
	" failed \(.writes_failed) w/core \(.usage.writes_per_core_s)" +
	" small \(.usage.idle_node_resident_mb)MB,\(.usage.idle_node_cpu_percent)%" +
	(if .handoff_gap_ms.count > 0 then " handoff \(.handoff_gap_ms | t)" else "" end) +
	(if .queries_per_s > 0 then " search \(.search_ms | t) q/s \(.queries_per_s)" else "" end)' | grep . || echo "$label no verdict"
