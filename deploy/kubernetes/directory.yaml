# One site's directory node, on the machine that the cluster file names (docs/containers.md).
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: listcast-directory}
spec:
  replicas: 1
  serviceName: listcast-directory
  selector: {matchLabels: {app: listcast-directory}}
  # Delete the pod only after `listcast directory safe-to-restart`, which sees the other sites.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {app: listcast-directory}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9000"}
    spec:
      nodeSelector: {listcast/directory: "true"}
      hostNetwork: true
      # The restart marker is a System V shared memory segment. Without it, a new pod counts as a
      # reboot, which blocks its shards while another of their three replicas is down.
      hostIPC: true
      securityContext: {runAsUser: 700, runAsGroup: 700, fsGroup: 700, runAsNonRoot: true}
      automountServiceAccountToken: false
      containers:
        - name: directory
          image: listcast
          args:
            - directory
            - --name=$(LISTCAST_SITE)-directory-0
            - --cluster=/etc/listcast/cluster.toml
            - --keys=/etc/listcast/keys.toml
            - --data-directory=/var/lib/listcast
          envFrom: [{configMapRef: {name: listcast-site}}]
          ports:
            - {name: client, containerPort: 7000, protocol: UDP}
            - {name: peer, containerPort: 8000, protocol: UDP}
            - {name: admin, containerPort: 9000}
          startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: admin}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 2, timeoutSeconds: 2}
          resources: {requests: {cpu: "2", memory: 2Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /etc/listcast, readOnly: true}
            - {name: data, mountPath: /var/lib/listcast}
      volumes:
        - {name: keys, secret: {secretName: listcast-directory, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
---
# An eviction knows nothing of the replicas in other sites.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: listcast-directory}
spec:
  selector: {matchLabels: {app: listcast-directory}}
  maxUnavailable: 0
