#!/usr/bin/env bash
# Copies the manual into a directory, with all that it links to, at the same relative paths.
# The Python and Java libraries go with the examples that need them.
set -euo pipefail
mkdir -p "$1"
target=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

tar --exclude __pycache__ --exclude target -cf - ./*.md docs journal examples proto/kestrel python/{kestrel,pyproject.toml} java/{pom.xml,checkstyle.xml,mvn-debian.sh,src} \
	packaging/{alerts.yaml,dashboard.json,kubernetes} \
	audit/README.md bench/{etcd,peers}/README.md cases/{README,known-issues}.md internal/lab/README.md internal/lab/sim/README.md models/README.md |
	tar -xf - -C "$target"
# The deployment guide starts from these.
cp examples/topology/three-regions.yaml packaging/alerts.yaml "$target"
