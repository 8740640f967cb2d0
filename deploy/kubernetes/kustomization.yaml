# docs/kubernetes.md says how to make the cluster file and the certificates that these need.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: leasehold
resources:
  - common
  - shard-0
  - backup.yaml
# Add `newName` to each, for your registry.
images:
  - name: leasehold-server
    newTag: 0.13.0
  - name: game-service
    newTag: "1"
