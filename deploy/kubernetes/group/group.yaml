apiVersion: v1
kind: Service
metadata:
  name: servers
spec:
  clusterIP: None
  # A server is ready only once it has reached its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: leasehold-server
  ports:
    - name: leasehold
      port: 7400
    - name: http
      port: 9400
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: servers
spec:
  serviceName: servers
  # The cluster file lists the replicas, so scaling this changes no group. The command `grow` does.
  replicas: 6
  # A group's first election needs all of its replicas. Started in order, the first would never
  # be ready.
  podManagementPolicy: Parallel
  # With that policy, a rolling update deletes a pod while others are unready, and asks no
  # disruption budget. deploy/roll replaces the pods instead.
  updateStrategy:
    type: OnDelete
  minReadySeconds: 10
  selector:
    matchLabels:
      app.kubernetes.io/name: leasehold-server
  template:
    metadata:
      labels:
        app.kubernetes.io/name: leasehold-server
        leasehold.dev/access: "true"
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: leasehold-server
      # Two in each of three zones. A pod stays in the zone of its volume, so a first placement that
      # is only preferred could leave three in one zone for good, whose loss would stop the group.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: leasehold-server
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: server
          image: leasehold-server
          args:
            - server
            - --config=/etc/leasehold/cluster.properties
            - --listen=$(POD).$(GROUP)-servers.$(NAMESPACE).svc:7400
            - --bind=0.0.0.0
            - --data=/data/leasehold
            - --http=0.0.0.0:9400
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: GROUP
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['app.kubernetes.io/instance']"}}
            # For commands that an operator runs in the pod.
            - name: LEASEHOLD_CONFIG
              value: /etc/leasehold/cluster.properties
          ports:
            - {name: leasehold, containerPort: 7400}
            - {name: http, containerPort: 9400}
          startupProbe:
            httpGet: {path: /live, port: http}
            periodSeconds: 2
            failureThreshold: 60
          # Never /ready: restarting a server that waits for its peers makes the wait longer.
          livenessProbe:
            httpGet: {path: /live, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          # The CPU request is a weight, which keeps these cores for the server on a full node.
          # No CPU limit: throttling is a pause, and a leader's pause delays every commit.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            # A command that is run in the pod takes up to a quarter of this, beside the server's heap.
            limits: {memory: 6Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: config, mountPath: /etc/leasehold, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        # The native libraries of TLS and RocksDB are unpacked there.
        - name: tmp
          emptyDir: {}
        # Not mounted by subPath, so that a renewed certificate arrives without a restart.
        - name: config
          projected:
            sources:
              - configMap: {name: leasehold-cluster}
              - secret:
                  name: leasehold-tls
                  items:
                    - {key: tls.crt, path: tls/tls.crt}
                    - {key: tls.key, path: tls/tls.key}
                    - {key: ca.crt, path: tls/ca.crt}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
# A restarted replica votes only once three caught-up peers have answered it. So one server may go
# at a time, and that still leaves room for one failure.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: servers
spec:
  maxUnavailable: 1
  # An unready server has not caught up, or has had no leader for seconds. Otherwise two of them
  # would keep each other from the update that mends them.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      app.kubernetes.io/name: leasehold-server
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: servers
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: leasehold-server
  ingress:
    # Members, commands and other servers. A command such as `import` that is run in this pod joins
    # as a member, on any free port. Kustomize would narrow `matchLabels` to the group.
    - ports:
        - {port: 7400, endPort: 7404}
        - {port: 32768, endPort: 60999}
      from:
        - podSelector:
            matchExpressions: [{key: leasehold.dev/access, operator: In, values: ["true"]}]
    # Raft, from the same group.
    - ports: [{port: 7405, endPort: 7409}]
      from:
        - podSelector:
            matchLabels:
              app.kubernetes.io/name: leasehold-server
    - ports: [{port: http}]
      from:
        - namespaceSelector:
            matchLabels:
              leasehold.dev/metrics: "true"
