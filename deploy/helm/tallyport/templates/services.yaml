# For clients. Any node takes any key.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tallyport.labels" . | nindent 4 }}
spec:
  selector: {{- include "tallyport.nodeLabels" . | nindent 4 }}
  ports:
    - { name: client, port: 6379, targetPort: client }
---
# Names each pod. Nodes must find each other before any of them can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tallyport.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tallyport.nodeLabels" . | nindent 4 }}
  ports:
    - { name: client, port: 6379, targetPort: client }
    - { name: cluster, port: 6380, targetPort: cluster }
    - { name: peer, port: 7379, targetPort: peer }
    - { name: http, port: 8379, targetPort: http }
