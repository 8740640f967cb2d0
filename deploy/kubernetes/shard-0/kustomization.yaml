# For another shard, copy this folder and change the number.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../group
namePrefix: shard-0-
labels:
  - pairs:
      app.kubernetes.io/instance: shard-0
    includeSelectors: true
patches:
  - target: {kind: StatefulSet}
    patch: |-
      - {op: replace, path: /spec/volumeClaimTemplates/0/spec/resources/requests/storage, value: 100Gi}
      - {op: replace, path: /spec/template/spec/containers/0/resources/requests/memory, value: 8Gi}
      - {op: replace, path: /spec/template/spec/containers/0/resources/limits/memory, value: 8Gi}
