#!/bin/sh
set -e
[ "$1" = configure ] || exit 0

getent passwd kestrel >/dev/null ||
	adduser --quiet --system --group --no-create-home --home /var/lib/kestrel kestrel
getent passwd kestrel-agent >/dev/null ||
	adduser --quiet --system --group --no-create-home --home /nonexistent kestrel-agent
install -d -m 700 -o kestrel -g kestrel /var/lib/kestrel

# A running node is not restarted: the operator upgrades one region at a time.
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl restart systemd-modules-load systemd-sysctl ||
		echo "kestrel: could not enable BBR; see the deployment guide" >&2
fi
