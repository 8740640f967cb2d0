# Gateways have no state, but the cluster file lists them, so they need a StatefulSet's names.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../group
namePrefix: gateway-
labels:
  - pairs:
      app.kubernetes.io/instance: gateway
    includeSelectors: true
patches:
  - target: {kind: StatefulSet}
    patch: |-
      - {op: replace, path: /spec/replicas, value: 2}
      - {op: remove, path: /spec/volumeClaimTemplates}
      - {op: test, path: /spec/template/spec/containers/0/args/4, value: --data=/data/leasehold}
      - {op: remove, path: /spec/template/spec/containers/0/args/4}
      - op: replace
        path: /spec/template/spec/containers/0/volumeMounts/0
        value: {name: postgres, mountPath: /etc/postgres, readOnly: true}
      - op: add
        path: /spec/template/spec/volumes/-
        value:
          name: postgres
          secret: {secretName: leasehold-postgres, items: [{key: ca.crt, path: ca.crt}]}
      - op: add
        path: /spec/template/spec/containers/0/env/-
        value:
          name: LEASEHOLD_POSTGRES_URL
          valueFrom: {secretKeyRef: {name: leasehold-postgres, key: url}}
      - op: add
        path: /spec/template/spec/containers/0/env/-
        value:
          name: LEASEHOLD_POSTGRES_PASSWORD
          valueFrom: {secretKeyRef: {name: leasehold-postgres, key: password}}
