# Five nodes. They read network.toml from the ConfigMap "larkcast": see docs/operations.md.
apiVersion: v1
kind: Service
metadata:
  name: larkcast
spec:
  clusterIP: None # each pod gets a name, and peers see each other's own addresses
  # A node is ready only once it has met its peers. Without this, their names resolve only once they are ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: larkcast
  ports:
    - { name: peers, port: 7400, protocol: UDP }
    - { name: peers-tcp, port: 7400, protocol: TCP } # for nodes that have no UDP
    - { name: metrics, port: 7401, protocol: TCP }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: larkcast
spec:
  serviceName: larkcast
  replicas: 5 # a producer, the default three confirmations, and one that is being replaced
  # By default the second pod starts once the first is ready, and the first waits for the second.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app.kubernetes.io/name: larkcast
  template:
    metadata:
      labels:
        app.kubernetes.io/name: larkcast
    spec:
      enableServiceLinks: false # which would set variables such as LARKCAST_PORT
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: larkcast
      containers:
        - name: larkcast
          image: larkcast # built from the Dockerfile, and pushed to your registry
          args: [node]
          env:
            - { name: LARKCAST_DATA, value: /data }
            - { name: LARKCAST_NETWORK, value: /etc/larkcast/network.toml }
            - { name: LARKCAST_METRICS, value: ":7401" }
            - { name: LARKCAST_PORT_MAPPING, value: "false" }
          ports:
            - { name: peers, containerPort: 7400, protocol: UDP }
            - { name: peers-tcp, containerPort: 7400, protocol: TCP }
            - { name: metrics, containerPort: 7401, protocol: TCP }
          # No liveness or startup probe may use /readyz: it would kill nodes that wait for each other, or catch up.
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 2
          resources:
            requests: { cpu: "1", memory: 512Mi } # and no limit on CPU, whose throttling delays blocks
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: network, mountPath: /etc/larkcast, readOnly: true } # with subPath, edits would not arrive
      volumes:
        - name: network
          configMap: { name: larkcast }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: larkcast
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      app.kubernetes.io/name: larkcast
