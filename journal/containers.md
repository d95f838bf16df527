# An image, manifests and a dashboard

Carriers run Kubernetes, and its habits are wrong for a node: scratch space goes with the pod, set-up goes in an init container, and a Service goes in front.
So the manifests were run under a real kubelet, not only validated. That mattered: the first was valid, and never came back from its pod's restart.

## Where the marks go

A mark must outlive the pod, and must never go back in time with the disk.

| Place | Result |
|---|---|
| An `emptyDir` in memory | Run as the control. Safe, but a new pod logs "disk is not proven current", and status is degraded. Two such restarts at once are two reboots |
| The data's volume | Not run. A snapshot that is restored in the same boot would bring its marks, and pass for current. The node refuses a `mark_dir` inside `data_dir`, but not one beside it |
| A second claim, as `durable_mark_dir` | Not run. A restore of the namespace would take both claims back |
| The host's `/dev/shm` | **Chosen.** The cost is a namespace that allows `hostPath` |

## A Service cut off the new pod

The first manifest had a Service with `publishNotReadyAddresses`. Three sites founded a cluster through it and took a write. One pod was then deleted.
Its successor was still not ready after 72 s, and status said "TCP passes but UDP does not".

`conntrack -L` showed both peers' flows, from port 7401 to port 7401, still translated to the deleted pod's address, with 29 of their 30 s left. A node sends from one port
and never pauses, so the entries never expire. With those two entries deleted, the pod was ready within 5 s. Why kube-proxy (1.34.3, nftables, `--masquerade-all`) did not remove them was not traced.
It was one run, but any translator on the way could do the same, so the pod now uses the host's network, and is tied to a labelled machine.

Peers have since learnt to [send from a new port](bugs/new-pod-never-rejoins.md).

## Formatting

A secret is read-only, so `format` cannot leave its record there and needs `--new-cluster`. In an init container that would let emptied sites found a second cluster.
So it is a pod of its own. It has only a `generateName`, which makes `kubectl apply` refuse it.

## The image

A Dockerfile would make the release need an engine. The program is static, so a small Go program writes the archive: 14.0 MB for amd64, and the same bytes when packed again from the same files.

## What was run

`packaging/check-kubernetes.sh` takes six minutes, with Kubernetes 1.34.3, containerd 1.6.20, runc 1.1.5 and Prometheus 2.34. It is not part of CI. Its three sites share one kubelet, and carry no load.
After each of the first five steps the cluster became healthy, and the last write was read through the site:

| Step | The node's log |
|---|---|
| The pod is deleted | No loss of proof |
| Its container is killed | No loss of proof |
| The volume is put back to an older copy | "the disk is older than its mark" |
| The node runs without its marks, as on another machine, then gets them back with the disk that they prove | "the site has run on since this disk and its mark" |
| The volume is emptied | Not checked |
| The secret is replaced | "certificates reloaded" |

- Each node found its pod's limit of 1 GiB.
- All 21 queries of the dashboard's panels gave numbers, over TLS as a viewer, and showed the one record that failed over. The 14 alerts evaluated without error.
- Podman 4.3.1 loaded the image, and ran a site that kept a record in a second container. Skopeo read both architectures, as OCI and as Docker archives.
- Grafana's Foundation SDK 0.0.22 decoded the dashboard strictly, and validated it. It caught a misspelt field of a panel, but not one of a query.
- A test of 2 s compares the metrics' names in the dashboard and the alerts with those that a node serves. It caught a planted misspelling. It does not check labels.

## What could not be run

- Grafana itself. The dashboard has never been rendered.
- Docker's engine, a push to a registry, and the arm64 image.
- A second kubelet, a CSI driver's snapshots and a real reboot. Copies of folders stood in for the first two.
- Pods with a lowered OOM score: root lacked `CAP_SYS_RESOURCE`, so they ran without.
