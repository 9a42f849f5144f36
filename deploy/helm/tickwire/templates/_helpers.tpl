{{- define "tickwire.labels" -}}
app.kubernetes.io/name: tickwire
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tickwire.storeArgs" -}}
- {{ printf "--store-url=%s" (required "store.url is required" .Values.store.url) | quote }}
- --store-password-file=/etc/tickwire/store.password
- {{ printf "--store-cluster-name=%s" .Values.store.clusterName | quote }}
- --store-require-synchronous-standby={{ .Values.store.requireSynchronousStandby }}
{{- end }}

{{- define "tickwire.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: secrets
    secret:
      secretName: {{ required "secretName is required" .Values.secretName | quote }}
      defaultMode: 288  # 0440
{{- end }}

{{- define "tickwire.containerSettings" -}}
image: {{ required "image is required" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
