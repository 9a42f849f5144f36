# Not an init container: a node must not start on new, empty tables after the loss of the database.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-store-init
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 3
  template:
    spec:
      {{- include "tickwire.podSettings" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: store-init
          {{- include "tickwire.containerSettings" . | nindent 10 }}
          command: [tickwire, store, init]
          args: {{- include "tickwire.storeArgs" . | nindent 12 }}
          volumeMounts:
            - {name: secrets, mountPath: /etc/tickwire, readOnly: true}
