{{- if and .Values.init.enabled .Release.IsInstall }}
# This is no hook, since `helm install --wait` would run that only once the pods were ready.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "tallyport.labels" . | nindent 4 }}
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {{- include "tallyport.labels" . | nindent 8 }}
    spec:
      {{- include "tallyport.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "tallyport.container" . | nindent 10 }}
          # Volumes that outlived an earlier installation hold a cluster, which refuses `init`.
          command:
            - sh
            - -c
            - >-
              tallyport init --nodes {{ .Values.nodes }} --replicas {{ .Values.init.replicas }}
              {{- with .Values.init.shards }} --shards {{ . }}{{ end }} --timeout 10m
              || tallyport status | grep '^HEALTHY'
          env:
            - { name: TALLYPORT_HOST, value: "{{ .Release.Name }}-0.{{ include "tallyport.domain" . }}:6379" }
      {{- if not .Values.insecure }}
            - { name: TALLYPORT_TLS_CA, value: /certs/ca.crt }
            - { name: TALLYPORT_PASSWORD_FILE, value: /certs/admin.password }
          volumeMounts:
            - { name: certs, mountPath: /certs, readOnly: true }
      volumes:
        - name: certs
          secret:
            secretName: {{ required "set certs.adminSecret, or init.enabled=false" .Values.certs.adminSecret | quote }}
            defaultMode: 288 # 0440
      {{- end }}
{{- end }}
