# Shared functions. The caller sets binary and base_port, and runs in its work directory.
run_hopgate() { timeout "${COMMAND_TIMEOUT:-150}" "$binary" --dir "$@"; }
run_setup() { run_hopgate "$@" >>setup.log 2>&1 || { tail -3 setup.log; echo "SET-UP FAILED: $*"; exit 2; }; }
run_logged() { echo "\$ $*"; run_hopgate "$@" 2>&1; echo "[exit $?]"; }
stop_network() { for directory in net hosts/*; do { run_hopgate "$directory" down >/dev/null 2>&1; rm -rf "$directory/data"; } & done; wait; }
get_host_directory() { dirname "$(dirname hosts/*/processes/"$1")"; }
get_pid() { jq .pid "$(get_host_directory "$1")/run/$1.lock"; }
# create_hosts writes the bundles of topology.yaml for $1 loopback hosts.
create_hosts() {
  { echo hosts:; for index in $(seq "$1"); do echo "  - {name: h$index, address: 127.0.0.$index}"; done; } >hosts.yaml
  run_setup net init --topology topology.yaml --hosts hosts.yaml --base-port "$base_port"
  run_setup net bundle --all-hosts --output hosts
}
start_hosts() {
  (for host in hosts/*; do run_hopgate "$host" up >>setup.log 2>&1 & done; wait)
  run_setup net ledger first-start
  for host in hosts/*; do run_setup "$host" up; done
}
# install_keys copies processes/ and revisions/ of new bundles to every host directory.
install_keys() {
  rm -rf update; run_setup net bundle --all-hosts --output update
  for host in update/*; do cp -a "$host/processes" "$host/revisions" "hosts/${host#update/}/"; done
}
# copy_operator_directory copies the files that "Back up" in docs/operations.md lists from net to $1.
copy_operator_directory() { mkdir "$1"; for name in operator manifest.json revisions processes clients; do [ ! -e "net/$name" ] || cp -a "net/$name" "$1/"; done; }
get_local_pid() { jq .pid "net/run/$1.lock"; }
wait_for_file() { for _ in {1..1500}; do [ -e "$1" ] && return; sleep 0.02; done; echo "SET-UP FAILED: no $1"; exit 2; }
