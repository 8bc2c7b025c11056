# Sourced by the scripts beside it: a throwaway cluster on loopback, gone when the script exits.
#
#   BINARY       the tallyport binary (default: the release build)
#   DIR          where the scratch directory is made (default: the temporary directory)
#   PORT         client ports are PORT, PORT+1, ...; peer ports start at PORT+50
#   HTTP_PORT    consoles are at HTTP_PORT, HTTP_PORT+1, ... (default: none)
#   NODES        how many (default 3)
#   SHARDS       how many (default: as `tallyport init` chooses)
#   SECURE       if set, every connection uses TLS and clients log in
#   NODE_FLAGS   more flags for each node, such as "--memory 4GiB"
#   CONFINE      all the memory that each node may use, page cache included, such as 600M (Linux, root)

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
: "${BINARY:=${CARGO_TARGET_DIR:-$root/target}/release/tallyport}" "${NODES:=3}"
[[ -x $BINARY ]] || { echo "There is no $BINARY; run \`make build\` first." >&2; exit 1; }

scratch=$(mktemp -d "${DIR:-${TMPDIR:-/tmp}}/tallyport.XXXXXX")
pids=()      # by node, from 0
node_cpus=() # the cores that each may use, if not all

end_cluster() {
  local status=$? children
  children=$(jobs -p)
  # shellcheck disable=SC2086
  { kill -KILL $children || true; wait; } 2>/dev/null
  ((status == 0 || status > 128)) || tail -n 5 "$scratch"/*.log >&2 || true
  rm -rf "$scratch"
  [[ -z ${CONFINE:-} ]] || rmdir "$cgroup"-*
}
trap end_cluster EXIT
trap 'exit 130' INT TERM

commas() { local IFS=,; echo "$*"; }
addresses_from() { for ((port = $1; port < $1 + NODES; port++)); do echo "127.0.0.1:$port"; done; }
# shellcheck disable=SC2046
hosts=$(commas $(addresses_from "$PORT")) peers=$(commas $(addresses_from $((PORT + 50))))

# Runs a command, as a node. With CONFINE, it gets a memory cgroup (version 1) inside the caller's.
cgroup=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup 2>/dev/null || true)/${scratch##*/}
as_node() {
  if [[ ${CONFINE:-} ]]; then
    mkdir -p "$cgroup-$1"
    echo "$CONFINE" >"$cgroup-$1/memory.limit_in_bytes"
    echo "$BASHPID" >"$cgroup-$1/cgroup.procs"
  fi
  exec ${node_cpus[$1]:+taskset -c "${node_cpus[$1]}"} "${@:2}"
}

start_node() {
  # shellcheck disable=SC2086
  as_node "$1" "$BINARY" node --dir "$scratch/node$1" --listen "127.0.0.1:$((PORT + $1))" \
    --peer-listen "127.0.0.1:$((PORT + 50 + $1))" --join "$peers" ${NODE_FLAGS:-} \
    ${HTTP_PORT:+--http "127.0.0.1:$((HTTP_PORT + $1))"} >>"$scratch/node$1.log" 2>&1 &
  pids[$1]=$!
}

start_cluster() {
  local node
  for ((node = 0; node < NODES; node++)); do
    if (: <"/dev/tcp/127.0.0.1/$((PORT + node))") 2>/dev/null; then
      echo "Port $((PORT + node)) is in use; choose others, for example with PORT=$((PORT + 100))." >&2
      exit 1
    fi
  done
  if [[ ${SECURE:-} ]]; then
    "$BINARY" certs --dir "$scratch/certs" >/dev/null
    export TALLYPORT_CERTS=$scratch/certs/nodes/localhost TALLYPORT_TLS_CA=$scratch/certs/ca.crt \
      TALLYPORT_PASSWORD_FILE=$scratch/certs/admin.password
  fi
  for ((node = 0; node < NODES; node++)); do start_node $node; done
  "$BINARY" init --host "127.0.0.1:$PORT" --nodes "$NODES" ${SHARDS:+--shards "$SHARDS"}
}
