{{- define "tallyport.labels" -}}
app.kubernetes.io/name: tallyport
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tallyport.nodeLabels" -}}
{{ include "tallyport.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{/* A pod keeps its name under this domain wherever it runs. */}}
{{- define "tallyport.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "tallyport.pod" -}}
automountServiceAccountToken: false
# The variables of a service named tallyport would look like settings.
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
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "tallyport.container" -}}
image: {{ required "set image to your build of deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}
