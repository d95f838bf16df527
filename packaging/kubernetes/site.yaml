# One site's node. docs/containers.md has the steps.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kestrel
spec:
  # A site has exactly one node. For more, add sites.
  replicas: 1
  serviceName: kestrel
  # The default would not replace a pod that is not ready, as one of a cell without a leader is.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: kestrel}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kestrel}
    spec:
      # The site's host in the topology must lead to the pod's machine.
      hostNetwork: true
      nodeSelector: {kestrel: node}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: localhost/kestrel:0.8.0
          # A limit on processor time would stall the node in a failover's burst. It fits itself to that on memory.
          resources:
            requests: {cpu: 1, memory: 1Gi}
            limits: {memory: 1Gi}
          ports:
            - {name: https, containerPort: 7402}
            # node.yaml must have listen.health_addr.
            - {name: health, containerPort: 7403}
          startupProbe:
            httpGet: {path: /livez, port: health}
            periodSeconds: 2
            failureThreshold: 300
          # A restart does not help a node that is only overloaded.
          livenessProbe:
            httpGet: {path: /livez, port: health}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: health}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: site, mountPath: /etc/kestrel, readOnly: true}
            - {name: data, mountPath: /var/lib/kestrel}
            - {name: marks, mountPath: /dev/shm}
      volumes:
        - {name: site, secret: {secretName: kestrel-site, defaultMode: 0440}}
        - {name: data, persistentVolumeClaim: {claimName: kestrel-data}}
        # Marks must outlive the pod, which an emptyDir does not. Never put them on a persistent volume:
        # restored together with the data, they would let an old disk pass for current.
        - {name: marks, hostPath: {path: /dev/shm, type: Directory}}
