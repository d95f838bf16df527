#!/usr/bin/env bash
# Runs Maven offline, on the plugins and libraries of Debian's packages. With --packages it lists those.
set -euo pipefail

if [ "${1:-}" = --packages ]; then
	printf '%s\n' junit5 libgoogle-gson-java libsurefire-java libmaven-{compiler,install,jar,resources}-plugin-java
	exit
fi
# Maven writes to its repository, so it gets one of links to Debian's.
repository=${MAVEN_REPOSITORY:-${XDG_CACHE_HOME:-$HOME/.cache}/kestrel-maven}
mkdir -p "$repository"
cp --recursive --symbolic-link --force /usr/share/maven-repo/. "$repository"
exec mvn --offline --batch-mode --quiet --activate-profiles debian -Dmaven.repo.local="$repository" "$@"
