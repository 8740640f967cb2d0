# The same cluster with its data in PostgreSQL: gateways in place of the shard and its backups.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: leasehold
resources:
  - ../common
  - ../gateways
# Add `newName` to each, for your registry.
images:
  - name: leasehold-server
    newTag: 0.13.0
  - name: game-service
    newTag: "1"
