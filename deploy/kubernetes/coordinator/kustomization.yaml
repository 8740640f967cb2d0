apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../group
namePrefix: coordinator-
labels:
  - pairs:
      app.kubernetes.io/instance: coordinator
    includeSelectors: true
