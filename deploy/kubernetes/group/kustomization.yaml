# One Raft group of six servers. The coordinator and each shard give it a name, and the gateways
# borrow its shape.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - group.yaml
