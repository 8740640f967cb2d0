apiVersion: apps/v1
kind: Deployment
metadata:
  name: game-service
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels:
      app.kubernetes.io/name: game-service
  template:
    metadata:
      labels:
        app.kubernetes.io/name: game-service
        leasehold.dev/access: "true"
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The pause below, the web server's 30 s, a call's 3 s, and 5 s to give the keys up.
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: game-service
          image: game-service
          args:
            - --server.address=0.0.0.0
            - --leasehold.coordinators=coordinator-servers.$(NAMESPACE).svc:7400
            - --leasehold.listen=0.0.0.0:7600
            # Members call each other directly, never through a Service. IPv6 needs [$(POD_IP)].
            - --leasehold.advertise=$(POD_IP):7600
            - --leasehold.tls.certificate=/etc/leasehold/tls/tls.crt
            - --leasehold.tls.key=/etc/leasehold/tls/tls.key
            - --leasehold.tls.authority=/etc/leasehold/tls/ca.crt
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
          ports:
            - {name: http, containerPort: 8080}
            - {name: leasehold, containerPort: 7600}
          startupProbe:
            httpGet: {path: /actuator/health/liveness, port: http}
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /actuator/health/liveness, port: http}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /actuator/health/readiness, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          # Requests go on arriving until every proxy has heard that the pod is ending.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          # No CPU limit: a member that is throttled for 2 s loses its lease.
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/leasehold/tls, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tls
          secret: {secretName: leasehold-tls}
        # For the web server. The member writes no file.
        - name: tmp
          emptyDir: {}
---
apiVersion: v1
kind: Service
metadata:
  name: game-service
spec:
  selector:
    app.kubernetes.io/name: game-service
  ports:
    - {name: http, port: 80, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: game-service
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      app.kubernetes.io/name: game-service
---
# The example believes whoever calls it, so only pods that are labelled for it may.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: game-service
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: game-service
  ingress:
    - ports: [{port: leasehold}]
      from:
        - podSelector:
            matchLabels:
              leasehold.dev/access: "true"
    - ports: [{port: http}]
      from:
        - podSelector:
            matchLabels:
              game-service-client: "true"
