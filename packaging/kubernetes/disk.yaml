# A site's disk. It is apart from site.yaml, so that deleting what that file made leaves the data.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: kestrel-data
spec:
  # Its storage class must honour fsync. A local volume is quickest, and keeps the pod on the machine that has its marks.
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 10Gi}
