#!/usr/bin/env bash
# Runs three sites from the manifests, as docs/containers.md says, and the dashboard's queries in a Prometheus that scrapes them:
#   packaging/local-kubernetes.sh /tmp/check dist/kestrel_*_amd64.oci.tar $PWD/packaging/check-kubernetes.sh
# It also needs kestrel, prometheus and jq on the path.
set -euo pipefail
if [ "${KUBECONFIG:-}" != "$PWD/kubeconfig" ] || [ $PPID != 1 ]; then
	echo "Run this under local-kubernetes.sh." >&2
	exit 1
fi
packaging=$(dirname "$0")
manifests=$packaging/kubernetes
sites=(nyc sfo ams)
# The sites share a machine, so only nyc has the usual ports.
declare -A ports=([nyc]=740 [sfo]=750 [ams]=760)
export KESTREL_IDENTITY=$PWD/fleet/operator KESTREL_ADDR=machine:7500
trap 'for site in "${sites[@]}"; do kubectl -n "$site" logs kestrel-0 >"$site.log" || :; done; kubectl delete namespace "${sites[@]}"' EXIT
set -x

eventually() {
	for _ in {1..120}; do
		"$@" && return
		sleep 1
	done
	return 1
}
fails() { ! "$@"; }
write() { kestrel hold nyc/a --wait -- sh -c "kestrel put nyc/a $1 --fence \$KESTREL_FENCE"; }
ready() { eventually kubectl -n "$1" wait --for condition=Ready pod/kestrel-0 --timeout 0; }
healthy() { kestrel status --wait 2m --check; }
logged() { kubectl -n nyc logs kestrel-0 | grep -E "$1"; }
proven() { logged 'node started' && fails logged 'not proven current|older than|has run on since'; }
restore() { rm -r disks/nyc && mv snapshot disks/nyc; }
stop() {
	kubectl -n nyc scale statefulset kestrel --replicas 0
	kubectl -n nyc wait --for delete pod/kestrel-0
}
resume() {
	kubectl -n nyc scale statefulset kestrel --replicas 1
	ready nyc
	healthy
	[ "$(kestrel get nyc/a --raw --addr machine:7400)" = "$1" ]
}
answers() {
	curl -sSf http://127.0.0.1:9090/api/v1/query --data-urlencode "query=$1" | jq -ce '.data.result[] | select(.value[1] != "NaN")'
}

cat >topology.yaml <<END
regions:
  - {name: east, round_trips: {west: 80ms, europe: 100ms}, sites: [{name: nyc, host: machine}]}
  - {name: west, round_trips: {europe: 150ms}, sites: [{name: sfo, addr: "machine:7500", peer_addr: "machine:7501", http_addr: "machine:7502"}]}
  - {name: europe, sites: [{name: ams, addr: "machine:7600", peer_addr: "machine:7601", http_addr: "machine:7602"}]}
END
kestrel init topology.yaml
kubectl label node machine kestrel=node
for site in "${sites[@]}"; do
	mkdir -p "disks/$site"
	kubectl create -f - <<END
apiVersion: v1
kind: PersistentVolume
metadata: {name: $site}
spec:
  capacity: {storage: 10Gi}
  accessModes: [ReadWriteOnce]
  claimRef: {namespace: $site, name: kestrel-data}
  local: {path: $PWD/disks/$site}
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: Exists}]}]}}
END
	echo "listen: {health_addr: \":${ports[$site]}3\"}" >>"fleet/sites/$site/node.yaml"
	kubectl create namespace "$site"
	eventually kubectl -n "$site" get serviceaccount default
	kubectl -n "$site" create secret generic kestrel-site --from-file "fleet/sites/$site"
	fails kubectl -n "$site" apply -f "$manifests/format.yaml"
	kubectl -n "$site" create -f "$manifests/disk.yaml" -f "$manifests/format.yaml"
	kubectl -n "$site" wait pod -l app.kubernetes.io/name=kestrel-format --for 'jsonpath={.status.phase}=Succeeded' --timeout 2m
	kubectl -n "$site" delete pod -l app.kubernetes.io/name=kestrel-format
	sed "s/740/${ports[$site]}/" "$manifests/site.yaml" | kubectl -n "$site" apply -f -
done
for site in "${sites[@]}"; do
	ready "$site"
done
healthy
write one

kestrel cert issue viewer/prometheus --out viewer
cat >prometheus.yml <<END
rule_files: [$packaging/alerts.yaml]
scrape_configs:
  - job_name: kestrel
    scrape_interval: 1s
    scheme: https
    tls_config: {ca_file: viewer/ca.crt, cert_file: viewer/tls.crt, key_file: viewer/tls.key}
    static_configs:
      - {targets: ["machine:7402"], labels: {region: east}}
      - {targets: ["machine:7502"], labels: {region: west}}
      - {targets: ["machine:7602"], labels: {region: europe}}
END
prometheus >prometheus.log 2>&1 &
scraped_since=$SECONDS

# A new pod has the disk, and the proof that it is current. So has a new container after a crash.
kubectl -n nyc delete pod kestrel-0
resume one
proven
container=$(kubectl -n nyc get pod kestrel-0 -o 'jsonpath={.status.containerStatuses[0].containerID}')
ctr --namespace k8s.io tasks kill --signal KILL "${container#*//}"
kubectl -n nyc wait pod/kestrel-0 --for 'jsonpath={.status.containerStatuses[0].restartCount}=1'
resume one
proven

# An old copy of the whole volume is behind its marks.
stop
cp -a disks/nyc snapshot
resume one
proven
write two
stop
restore
resume two
logged 'older than its mark.*group=cell'

# The pod goes to a machine without its marks, as it were, and returns to them with the disk that it had then.
stop
cp -a disks/nyc snapshot
marks=$(echo /dev/shm/kestrel-*/nyc)
mv "$marks" left-marks
resume two
logged 'not proven current.*group=cell'
write three
stop
restore
rm -r "$marks"
mv left-marks "$marks"
resume three
logged 'has run on since.*group=cell'

# An empty volume founds nothing, and catches up.
stop
rm -r disks/nyc/nyc
resume three

# A new certificate needs no restart.
kestrel cert issue node/nyc
kubectl -n nyc create secret generic kestrel-site --from-file fleet/sites/nyc --dry-run=client -o yaml | kubectl -n nyc replace -f -
eventually logged 'certificates reloaded'

# The control: marks that go with the pod prove nothing, and status says so.
kubectl -n nyc patch statefulset kestrel --patch '{"spec": {"template": {"spec": {"volumes": [{"name": "marks", "hostPath": null, "emptyDir": {"medium": "Memory"}}]}}}}'
eventually sh -c 'kestrel status | grep "outlives the container"'
logged 'not proven current.*group=cell'

# Each query has a number to show after a failover and some searches. One looks back for five minutes.
kestrel hold sfo/b --pool demo >holder.log &
holder=$!
eventually test -s holder.log
kestrel hold sfo/b --pool demo --wait --addr machine:7600 >heir.log &
sleep 3
kill -KILL $holder
eventually test -s heir.log
while kestrel search 'cpu > 0' && sleep 5 && [ $((SECONDS - scraped_since)) -lt 300 ]; do :; done
jq -r '.panels[].targets[]?.expr | gsub("\\$region"; ".*") | gsub("\\$__rate_interval"; "10m")' "$packaging/dashboard.json" | while read -r query; do
	eventually answers "$query"
done
echo "The manifests and the dashboard's queries work."
