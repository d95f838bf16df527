#!/bin/sh
# Data and certificates stay, even on a purge.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl disable --now kestrel-agent kestrel
fi
