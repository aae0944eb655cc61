# One site's gateways, which register themselves (docs/containers.md).
apiVersion: apps/v1
kind: Deployment
metadata: {name: listcast-gateway}
spec:
  selector: {matchLabels: {app: listcast-gateway}}
  strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 1}}
  # Its clients have other standbys by then.
  minReadySeconds: 10
  template:
    metadata:
      labels: {app: listcast-gateway}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9200"}
    spec:
      # Clients send UDP to the machine's own address. The ports allow one pod per machine.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # SIGTERM drains for up to relay.drain_timeout_s, and then removes the gateway from the cluster.
      terminationGracePeriodSeconds: 60
      securityContext: {runAsUser: 700, runAsGroup: 700, fsGroup: 700, runAsNonRoot: true}
      automountServiceAccountToken: false
      containers:
        - name: gateway
          image: listcast
          args:
            - gateway
            - --name=$(LISTCAST_SITE)-gateway-$(LISTCAST_HOST)
            - --first-port=7200
            - --keys=/etc/listcast/keys.toml
            - --data-directory=/var/lib/listcast
          envFrom: [{configMapRef: {name: listcast-site}}]
          env:
            - {name: LISTCAST_HOST, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          ports:
            - {name: media, containerPort: 7200, protocol: UDP}
            - {name: media-tcp, containerPort: 7200}
            - {name: http, containerPort: 10200}
            - {name: admin, containerPort: 9200}
          startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: admin}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 2, timeoutSeconds: 2}
          # It starts one thread per processor of the limit.
          resources: {limits: {cpu: "4", memory: 2Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /etc/listcast, readOnly: true}
            - {name: data, mountPath: /var/lib/listcast}
      volumes:
        - {name: keys, secret: {secretName: listcast-gateway, defaultMode: 0440}}
        - {name: data, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: listcast-gateway}
spec:
  selector: {matchLabels: {app: listcast-gateway}}
  maxUnavailable: 1
---
# It needs an adapter that serves Prometheus' metric as a custom metric of the pods.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: listcast-gateway}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: listcast-gateway}
  # Three at 55% stay under 85% without one of them.
  minReplicas: 3
  maxReplicas: 100
  metrics:
    - type: Pods
      pods:
        metric: {name: listcast_gateway_utilization_ratio}
        target: {type: AverageValue, averageValue: 550m}
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
---
# For the ingress that serves LISTCAST_GATEWAY_URL with TLS.
apiVersion: v1
kind: Service
metadata: {name: listcast-gateway}
spec:
  selector: {app: listcast-gateway}
  ports: [{name: http, port: 80, targetPort: http}]
