# docs/operate/kubernetes.md has every step.

# Your own build of deploy/Dockerfile, such as registry.example.com/tallyport:0.4.0.
image: ""
imagePullSecrets: []

# Decommission the highest pods before you lower this.
nodes: 3

# The Secrets that hold what `tallyport certs` made.
certs:
  # ca.crt, node.crt, node.key and admin.hash
  nodeSecret: ""
  # ca.crt and admin.password, which only the job that forms the cluster reads
  adminSecret: ""
# Runs with no certificates: whoever reaches a pod can read and write everything.
insecure: false

# A job forms the cluster when the chart is installed.
init:
  enabled: true
  replicas: 3
  # 0 leaves the number to `tallyport init`.
  shards: 0

# Spreads the pods over zones, and tells each node its zone. It needs Kubernetes 1.35.
zones: true

# Mounts the host's /dev/shm and /etc/machine-id, by which a node knows that its disk is current and
# whether it has moved. Without them, every new pod counts as a reboot.
hostMounts: true

# OnDelete leaves each restart to you. An upgrade that stops the cluster needs it: see docs/runbook/upgrade.md.
updateStrategy: RollingUpdate

# Flags of `tallyport node`. The chart supplies the addresses, directories, zone and certificates.
settings:
  threads: 3
  # About half of the pod's memory, which leaves the rest to the page cache.
  memory: 4GiB

resources:
  requests: { cpu: 4, memory: 8Gi }
  limits: { memory: 8Gi }

storage:
  size: 100Gi
  # Empty means the cluster's default.
  className: ""

podAnnotations: {}
nodeSelector: {}
tolerations: []
