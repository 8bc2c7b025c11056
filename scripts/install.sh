# Sourced by the scripts that install what they need.

# What is slow to make, and the same for every checkout.
cache=${XDG_CACHE_HOME:-$HOME/.cache}/tallyport

has() { command -v "$1" >/dev/null; }

# Installs these Debian packages, or says how to and exits.
install_packages() {
  local as_root=()
  if ((EUID != 0)); then
    has sudo || { echo "As root, run: apt-get update && apt-get install $*" >&2; exit 1; }
    as_root=(sudo)
  fi
  echo "Installing $*"
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$@"
}

# Calls the script's `prepare`, which may need the network, and leaves the other arguments in `arguments`.
# With --prepare first the script stops there, and with --prepared first that is taken as done.
prepare_as_asked() {
  arguments=("${@:2}")
  case ${1:-} in
    --prepare) prepare; exit ;;
    --prepared) ;;
    *) prepare; arguments=("$@") ;;
  esac
}
