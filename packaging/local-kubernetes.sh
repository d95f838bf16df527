#!/usr/bin/env bash
# Runs a command beside a one-machine Kubernetes that has an image: local-kubernetes.sh FOLDER IMAGE COMMAND...
# All run in namespaces of their own, with no route out, and end with the command. Logs stay in the new FOLDER.
# It needs root, etcd, Kubernetes' programs, and Debian's catatonit, containerd, containernetworking-plugins and umoci.
set -euo pipefail
if [ $$ != 1 ]; then
	exec unshare --net --mount --uts --pid --fork --kill-child --mount-proc "$0" "$@"
fi
image=$(realpath "$2")
mkdir "$1"
cd "$1"
shift 2
machine=10.88.0.1
export KUBECONFIG=$PWD/kubeconfig KUBECACHEDIR=$PWD/cache no_proxy='*' NO_PROXY='*'

start() { "$@" >"$1.log" 2>&1 & }
await() {
	for _ in {1..120}; do
		"$@" >/dev/null 2>&1 && return
		sleep 1
	done
	"$@"
}
# Puts a private file with the given content in a path's place.
cover() {
	echo "$2" >"cover${1//\//-}"
	mount --bind "cover${1//\//-}" "$1"
}

hostname machine
mkdir lib log cni
mount --bind lib /var/lib
mount --bind log /var/log
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /dev/shm
cover /etc/hosts "127.0.0.1 localhost machine"
cover /etc/resolv.conf "nameserver $machine"
# The kubelet would otherwise set these for the whole machine.
for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 kernel/keys/root_max{keys=1000000,bytes=25000000}; do
	cover "/proc/sys/${setting%=*}" "${setting#*=}"
done
mount --make-rshared /
ip link set lo up
ip link add pods up type bridge
ip address add $machine/24 dev pods

cat >cni/pods.conflist <<END
{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "pods", "isDefaultGateway": true,
  "ipam": {"type": "host-local", "subnet": "10.88.0.0/24"}}]}
END
cat >containerd.toml <<END
version = 2
disabled_plugins = ["io.containerd.internal.v1.opt"]
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/pause:1"
# Pods do without a lower OOM score, which needs a capability that root may lack.
restrict_oom_score_adj = true
cni = {bin_dir = "/usr/lib/cni", conf_dir = "$PWD/cni"}
END
cat >kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
authentication: {x509: {clientCAFile: $PWD/client.crt}}
cgroupsPerQOS: false
enforceNodeAllocatable: []
failSwapOn: false
evictionHard: {nodefs.available: 100Mi}
imageGCHighThresholdPercent: 100
volumePluginDir: /var/lib/kubelet/volumes
syncFrequency: 5s
END

openssl genrsa -out accounts.key 2048
openssl req -x509 -key accounts.key -subj /O=system:masters/CN=apiserver -out client.crt
token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" >tokens.csv
start etcd
start containerd --config containerd.toml
start kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --advertise-address $machine --token-auth-file tokens.csv \
	--kubelet-client-certificate client.crt --kubelet-client-key accounts.key \
	--service-cluster-ip-range 10.96.0.0/24 --service-account-issuer local --service-account-{signing-,}key-file=accounts.key
kubectl config set-cluster local --server https://$machine:6443 --certificate-authority certs/apiserver.crt
kubectl config set-credentials admin --token "$token"
kubectl config set-context local --cluster local --user admin
kubectl config use-context local

umoci init --layout pause
umoci new --image pause:1
umoci unpack --image pause:1 bundle
cp -L /usr/bin/catatonit bundle/rootfs
umoci repack --image pause:1 bundle
umoci config --image pause:1 --config.entrypoint /catatonit --config.entrypoint=-P
await ctr version
tar -C pause -c . | ctr --namespace k8s.io images import --base-name localhost/pause -
ctr --namespace k8s.io images import "$image"

await kubectl get --raw /readyz
start kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --flex-volume-plugin-dir /var/lib/kubelet/volumes
start kube-scheduler --kubeconfig kubeconfig --leader-elect=false
start kubelet --kubeconfig kubeconfig --config kubelet.yaml --node-ip $machine
await kubectl wait --for condition=Ready node/machine --timeout 0
"$@"
