apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tickwire.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name | quote }}
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ .Values.replicas }}
  {{- end }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tickwire.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tickwire.labels" . | nindent 8 }}
    spec:
      {{- include "tickwire.podSettings" . | nindent 6 }}
      # Players and peers send to one particular worker, so no Service can stand in between.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # The last term is for uploads that still progress.
      terminationGracePeriodSeconds: {{ add .Values.upgradeTimeoutSeconds .Values.drainTimeoutSeconds 120 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "tickwire.labels" . | nindent 14 }}
      containers:
        - name: node
          {{- include "tickwire.containerSettings" . | nindent 10 }}
          command:
            - sh
            - -ec
            - |
              format_ip() { case $1 in *:*) echo "[$1]" ;; *) echo "$1" ;; esac; }
              host_ip=$(format_ip "$HOST_IP")
              public_ip=$(
                {{- .Values.publicAddressCommand | nindent 16 }}
              )
              zone=$(
                {{- .Values.zoneCommand | nindent 16 }}
              )
              exec tickwire node --name="$POD_NAME" --machine="$MACHINE_NAME" --zone="$zone" \
                --client-advertise="$(format_ip "$public_ip"):{{ .Values.ports.client }}" \
                --peer-bind="$host_ip:{{ .Values.ports.peer }}" \
                --api-bind="$host_ip:{{ .Values.ports.api }}" "$@"
            - sh
          args:
            - --threads={{ .Values.threads }}
            - --client-bind=[::]:{{ .Values.ports.client }}
            - --data-directory=/var/lib/tickwire/data
            - --key-directory=/etc/tickwire
            - --api-certificate-file=/etc/tickwire/api.pem
            - --api-key-file=/etc/tickwire/api-key.pem
            - --drain-timeout-s={{ int .Values.drainTimeoutSeconds }}
            - --upgrade-timeout-s={{ int .Values.upgradeTimeoutSeconds }}
            {{- include "tickwire.storeArgs" . | nindent 12 }}
            {{- with .Values.replay.bucketUrl }}
            - {{ printf "--replay-bucket-url=%s" . | quote }}
            - {{ printf "--replay-region=%s" $.Values.replay.region | quote }}
            - --replay-credentials-file=/etc/tickwire/replay.credentials
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          # These also keep the scheduler from placing two nodes on one machine.
          ports:
            - {name: api, containerPort: {{ .Values.ports.api }}}
            {{- range until (int .Values.threads) }}
            - {containerPort: {{ add $.Values.ports.client . }}, protocol: UDP}
            - {containerPort: {{ add $.Values.ports.client . }}, protocol: TCP}
            {{- end }}
            {{- range until (int (add1 .Values.threads)) }}
            - {containerPort: {{ add $.Values.ports.peer . }}, protocol: UDP}
            {{- end }}
          # A node with a stalled worker exits by itself, so there is no liveness probe.
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: secrets, mountPath: /etc/tickwire, readOnly: true}
            - {name: data, mountPath: /var/lib/tickwire}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
