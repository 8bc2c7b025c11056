{{- $name := .Release.Name }}
{{- $domain := include "tallyport.domain" . }}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure }}
{{- if and .Values.zones (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "a pod knows its zone only from Kubernetes 1.35; set zones=false" }}
{{- end }}
{{- if and .Values.insecure .Values.certs.nodeSecret }}
{{- fail "set either certs.nodeSecret or insecure, not both" }}
{{- end }}
{{- range list "dir" "run-dir" "listen" "advertise" "cluster-listen" "cluster-advertise" "peer-listen" "peer-advertise" "http" "join" "zone" "certs" "insecure" }}
{{- if hasKey $.Values.settings . }}{{ fail (printf "remove settings.%s, which the chart supplies" .) }}{{ end }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name | quote }}
  labels: {{- include "tallyport.labels" . | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ .Values.nodes }}
  # No node is ready by itself.
  podManagementPolicy: Parallel
  updateStrategy: { type: {{ .Values.updateStrategy }} }
  selector:
    matchLabels: {{- include "tallyport.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tallyport.nodeLabels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "tallyport.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tallyport.nodeLabels" . | nindent 18 }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "tallyport.nodeLabels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: node
          {{- include "tallyport.container" . | nindent 10 }}
          args:
            - node
            - --dir=/data/node
            - --run-dir=/dev/shm/tallyport-{{ .Release.Namespace }}.$(POD)
            - --listen=0.0.0.0:6379
            - --advertise=$(POD).{{ $domain }}:6379
            - --cluster-listen=0.0.0.0:6380
            - --cluster-advertise=$(POD).{{ $domain }}:6380
            - --peer-listen=0.0.0.0:7379
            - --peer-advertise=$(POD).{{ $domain }}:7379
            - --http=0.0.0.0:8379
            # Always the first three, so that adding nodes restarts none.
            - --join={{ $name }}-0.{{ $domain }}:7379,{{ $name }}-1.{{ $domain }}:7379,{{ $name }}-2.{{ $domain }}:7379
            - {{ ternary "--insecure" "--certs=/certs" .Values.insecure }}
            {{- range $flag, $value := .Values.settings }}
            {{- if kindIs "bool" $value }}
            {{- if $value }}
            - {{ printf "--%s" $flag | quote }}
            {{- end }}
            {{- else }}
            - {{ printf "--%s=%v" $flag (ternary $value (int64 $value) (kindIs "string" $value)) | quote }}
            {{- end }}
            {{- end }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            {{- if .Values.zones }}
            - name: TALLYPORT_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- end }}
          ports:
            - { name: client, containerPort: 6379 }
            - { name: cluster, containerPort: 6380 }
            - { name: peer, containerPort: 7379 }
            - { name: http, containerPort: 8379 }
          # A node may take an hour to check or migrate its files.
          startupProbe:
            httpGet: { path: /health, port: http, scheme: {{ $scheme }} }
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: { path: /health, port: http, scheme: {{ $scheme }} }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /ready, port: http, scheme: {{ $scheme }} }
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: run, mountPath: /dev/shm }
            {{- if .Values.hostMounts }}
            - { name: machine-id, mountPath: /etc/machine-id, readOnly: true }
            {{- end }}
            {{- if not .Values.insecure }}
            - { name: certs, mountPath: /certs, readOnly: true }
            {{- end }}
      volumes:
        {{- if .Values.hostMounts }}
        - { name: run, hostPath: { path: /dev/shm, type: Directory } }
        - { name: machine-id, hostPath: { path: /etc/machine-id, type: File } }
        {{- else }}
        - { name: run, emptyDir: { medium: Memory } }
        {{- end }}
        {{- if not .Values.insecure }}
        - name: certs
          secret:
            secretName: {{ required "set certs.nodeSecret, or insecure=true" .Values.certs.nodeSecret | quote }}
            defaultMode: 288 # 0440
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size | quote }} }
