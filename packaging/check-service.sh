#!/usr/bin/env bash
# Installs a Debian package of Kestrel, runs a one-site cluster and an agent under their units, and removes it.
# Run it as root on a machine or container that has systemd and can be thrown away.
set -euo pipefail
package=$(realpath "$1")
if [ -e /etc/kestrel/node.yaml ] || [ -e /var/lib/kestrel ]; then
	echo "This machine already has a Kestrel site." >&2
	exit 1
fi
cd "$(mktemp -d)"
set -x
export KESTREL_IDENTITY=$PWD/fleet/operator KESTREL_ADDR=127.0.0.1:7400

eventually() {
	for _ in {1..100}; do
		"$@" && return
		sleep 0.2
	done
	return 1
}
fails() { ! "$@"; }
holds() { [ "$(kestrel get here/a --raw)" = "$1" ]; }
write() { kestrel hold here/a --wait -- sh -c "kestrel put here/a $1 --fence \$KESTREL_FENCE"; }
logged() { [ "$(journalctl -u kestrel | grep -c "$2")" -eq "$1" ]; }
finds() { kestrel search "$2" | grep "$1"; }
install_site() { tar -C fleet/sites/here -c . | tar -C /etc/kestrel -x && chown -R kestrel: /etc/kestrel; }

dpkg -i "$package"
for unit in kestrel kestrel-agent; do
	[ -z "$(systemd-analyze verify "/lib/systemd/system/$unit.service" 2>&1)" ]
	systemd-analyze security --threshold 20 "$unit" | tail -n 1
	fails systemctl start "$unit"
done

echo 'regions: [{name: only, sites: [{name: here, host: 127.0.0.1}]}]' >topology.yaml
kestrel init topology.yaml
install_site
runuser -u kestrel -- kestrel config check
# Not as the guide says, but as people do: as root.
kestrel format
systemctl enable --now kestrel
eventually write one

# A crash, a restart and an upgrade each keep the data and the proof that it is current.
systemctl kill --signal KILL kestrel
eventually logged 2 'node started'
systemctl restart kestrel
pid=$(systemctl show --property MainPID --value kestrel)
dpkg -i "$package"
[ "$(systemctl show --property MainPID --value kestrel)" = "$pid" ]
eventually holds one
logged 1 'without proof.*group=cell'

kestrel cert issue node/here
install_site
eventually journalctl -u kestrel --grep 'certificates reloaded'
write two

kestrel cert issue agent/host-1 --out host-1
cp host-1/* /etc/kestrel-agent && chown -R kestrel-agent: /etc/kestrel-agent
echo 'KESTREL_AGENT_ARGS=--id host-1 gpus=2' >>/etc/default/kestrel-agent
systemctl enable --now kestrel-agent
eventually finds host-1 'gpus > 1 and ram_total > 0'

dpkg --purge kestrel
fails systemctl is-active kestrel kestrel-agent
[ -d /var/lib/kestrel/here ]
[ -f /etc/kestrel/tls.key ]
echo "The service works."
