# Three secure nodes on one machine, to try things out. They share one certificate, and can read the
# authority's key; on real machines each gets only its own folder (docs/operate/security.md).
#
#   docker compose up -d --build
#   docker compose run --rm admin status
#   docker compose cp node1:/certs .          ca.crt and admin.password, for clients outside
#
# Each node keeps the evidence that its disk is current in the host's /dev/shm, which outlives the
# container but not the machine (docs/runbook/node-that-waits.md).

name: tallyport

x-node: &node
  image: tallyport
  restart: on-failure
  stop_grace_period: 30s
  depends_on:
    certs: { condition: service_completed_successfully }
  environment:
    TALLYPORT_CERTS: /certs/nodes/localhost
    TALLYPORT_JOIN: node1:7379,node2:7379,node3:7379
    TALLYPORT_THREADS: "2"
    TALLYPORT_MEMORY: 1GiB

services:
  certs:
    image: tallyport
    build: { context: .., dockerfile: deploy/Dockerfile }
    command: certs --dir /certs --node localhost,127.0.0.1,node1,node2,node3
    volumes: [certs:/certs]

  node1:
    <<: *node
    command: node --advertise node1:6379 --peer-advertise node1:7379 --run-dir /dev/shm/tallyport-node1
    volumes: [data1:/data, certs:/certs:ro, /dev/shm:/dev/shm]
    ports: ["127.0.0.1:6379:6379", "127.0.0.1:8379:8379"]

  node2:
    <<: *node
    command: node --advertise node2:6379 --peer-advertise node2:7379 --run-dir /dev/shm/tallyport-node2
    volumes: [data2:/data, certs:/certs:ro, /dev/shm:/dev/shm]
    ports: ["127.0.0.1:6380:6379", "127.0.0.1:8380:8379"]

  node3:
    <<: *node
    command: node --advertise node3:6379 --peer-advertise node3:7379 --run-dir /dev/shm/tallyport-node3
    volumes: [data3:/data, certs:/certs:ro, /dev/shm:/dev/shm]
    ports: ["127.0.0.1:6381:6379", "127.0.0.1:8381:8379"]

  # Forms the cluster. On later starts that is refused, which harms nothing.
  admin:
    image: tallyport
    command: init --nodes 3
    depends_on: [node1, node2, node3]
    volumes: [certs:/certs:ro]
    environment:
      TALLYPORT_HOST: node1:6379
      TALLYPORT_TLS_CA: /certs/ca.crt
      TALLYPORT_PASSWORD_FILE: /certs/admin.password

volumes:
  certs:
  data1:
  data2:
  data3:
