# What a cluster has, whichever store it uses.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - namespace.yaml
  - ../coordinator
  - game-service.yaml
