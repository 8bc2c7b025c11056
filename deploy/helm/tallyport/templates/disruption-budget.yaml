# Any two nodes may share a shard, and a pod is ready only once it has caught up.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tallyport.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tallyport.nodeLabels" . | nindent 6 }}
