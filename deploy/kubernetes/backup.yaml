# A backup of the bundled store every night, kept for two weeks. Copy them out of the cluster too.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: backup
spec:
  schedule: "0 3 * * *"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      # A backup fails, and leaves no file, if a shard changes leader meanwhile.
      backoffLimit: 4
      activeDeadlineSeconds: 21600
      template:
        metadata:
          labels:
            app.kubernetes.io/name: leasehold-backup
            leasehold.dev/access: "true"
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            fsGroup: 10001
            fsGroupChangePolicy: OnRootMismatch
            seccompProfile:
              type: RuntimeDefault
          containers:
            - name: backup
              image: leasehold-server
              workingDir: /backups
              command: [bash, -ec]
              # Old backups are deleted only after a new one has been written.
              args:
                - |
                  find . -maxdepth 1 -name '*.partial' -delete
                  leasehold backup "`date -u +%Y-%m-%dT%H%M%SZ`.backup"
                  find . -maxdepth 1 -name '*.backup' -mtime +13 -delete
              env:
                - name: LEASEHOLD_CONFIG
                  value: /etc/leasehold/cluster.properties
              resources:
                requests: {cpu: "1", memory: 2Gi}
                limits: {memory: 2Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: backups, mountPath: /backups}
                - {name: config, mountPath: /etc/leasehold, readOnly: true}
                - {name: tmp, mountPath: /tmp}
          volumes:
            # The native library of TLS is unpacked there.
            - name: tmp
              emptyDir: {}
            - name: backups
              persistentVolumeClaim: {claimName: backups}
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
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: backups
spec:
  accessModes: [ReadWriteOnce]
  # Room for fifteen backups.
  resources:
    requests: {storage: 500Gi}
