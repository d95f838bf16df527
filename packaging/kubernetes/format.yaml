# Lets a site's disk found a new cluster. Run it by hand with `kubectl create`, once in the life of the cluster.
# Never make it an init container or a hook: sites that lost their disks would found a second cluster.
apiVersion: v1
kind: Pod
metadata:
  # It has no name, so that `kubectl apply` refuses it.
  generateName: kestrel-format-
  labels: {app.kubernetes.io/name: kestrel-format}
spec:
  restartPolicy: Never
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: format
      image: localhost/kestrel:0.8.0
      args: [format, --new-cluster]
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: site, mountPath: /etc/kestrel, readOnly: true}
        - {name: data, mountPath: /var/lib/kestrel}
  volumes:
    - {name: site, secret: {secretName: kestrel-site, defaultMode: 0440}}
    - {name: data, persistentVolumeClaim: {claimName: kestrel-data}}
