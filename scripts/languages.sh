# shellcheck shell=bash
# shellcheck shell=bash
# Sourced after install.sh, by the scripts that run programs in Go, JavaScript and Java. They set `target` first.

PATH=${target:?}/clients/node/node_modules/.bin:$PATH

install_languages() {
  local packages=()
  has go || packages+=(golang-go)
  has npm || packages+=(nodejs npm)
  has javac || packages+=(default-jdk-headless)
  has mvn || packages+=(maven)
  if ((${#packages[@]})); then
    has apt-get || { echo "Install your system's equivalent of: ${packages[*]}" >&2; exit 1; }
    install_packages "${packages[@]}"
  fi
  # Debian 12's Node is older than node-redis needs.
  if (($(node -p 'parseInt(process.versions.node)') < 20)); then
    npm install --prefix "$target/clients/node" --no-audit --no-fund --loglevel=error node@20.20.2
    hash -r
  fi
}

# These fetch the dependencies of the project in the current directory.
npm_ci() { npm ci --omit-lockfile-registry-resolved --no-audit --no-fund --ignore-scripts --loglevel=error; }
copy_jars() {
  rm -rf lib
  mvn -B -q org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies -DoutputDirectory=lib
}
