# The HTTP API, for backends in the cluster.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tickwire.labels" . | nindent 4 }}
spec:
  selector: {{- include "tickwire.labels" . | nindent 4 }}
  ports:
    - {name: api, port: {{ .Values.ports.api }}, targetPort: api}
