# Functions for scripts that run the OpenVM backend on a local network. Source it from bash.
# Set COPPICE to use a `coppice` that is already built, and COPPICE_ZKVM_PROGRAM for the backend.
# COPPICE_DEV_PORT is the first port to try.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
first_port=${COPPICE_DEV_PORT:-18400}

stamp() { printf '[%d:%02d] %s\n' $((SECONDS / 60)) $((SECONDS % 60)) "$*"; }
say() { echo && stamp "$*"; }
run() { say "\$ $*" && "$@"; }

# Copies its input with the time on each line. A job takes minutes, so it also fills long silences.
with_times() {
  local line status
  while true; do
    IFS= read -r -t 60 line && status=0 || status=$?
    ((status == 0 || status > 128)) || return 0
    stamp "${line:-  still working}"
  done
}

# build FOLDER [ARGUMENTS]: an optimised build of one of the repository's workspaces.
build() { (cd "$root/$1" && cargo build --release --locked --target-dir target "${@:2}"); }

# Builds the programs, and moves to a scratch folder with both on the PATH.
enter() {
  [[ ${COPPICE:-} ]] || build . --package coppice
  [[ ${COPPICE_ZKVM_PROGRAM:-} ]] || build backends/openvm
  work=$(mktemp -d)
  ln -s "$(realpath "${COPPICE:-$root/target/release/coppice}")" "$work/coppice"
  local built=$root/backends/openvm/target/release/coppice-openvm name
  ln -s "$(realpath "${COPPICE_ZKVM_PROGRAM:-$built}")" "$work/coppice-openvm"
  PATH=$work:$PATH
  cd "$work"
  for name in "${!COPPICE_@}"; do [[ $name == COPPICE_ZKVM_* ]] || unset "$name"; done
  export COPPICE_HOME=$work COPPICE_PASSWORD=play-money COPPICE_BACKEND=openvm=coppice-openvm
  trap finish EXIT
}

# Stops all that the script started. The folder is kept after a failure, for its logs.
finish() {
  local status=$?
  # After one signal, a prover would still finish the jobs that it holds.
  for _ in 1 2; do
    jobs -pr | xargs --no-run-if-empty kill 2> /dev/null || true
    sleep 1
  done
  wait
  if ((status)); then echo "It failed. The logs are in $work." >&2; else rm -r "$work"; fi
}

# wait_for PID TEXT FILE: until the process has written TEXT to its log. Fails if it exits first.
wait_for() {
  until grep -qs "$2" "$3"; do
    kill -0 "$1" 2> /dev/null || grep -qs "$2" "$3" || return 1
    sleep 0.2
  done
}

# until_true SECONDS COMMAND...
until_true() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) && sleep 1 || return 1; done
}

# Five coordinators, on the first ten ports that no other network has, and a funded wallet.
# It sets $dev to the id of their parent process.
start_network() {
  say "\$ coppice dev --scenario network.toml --backend $COPPICE_BACKEND &"
  local port scenario=$root/backends/zkvm/network.toml
  for ((port = first_port; port < first_port + 100; port += 10)); do
    coppice dev --scenario "$scenario" --data-dir network --port "$port" &> dev.log &
    dev=$!
    wait_for $dev 'is running [0-9]' dev.log || ! grep -q 'cannot listen' dev.log || continue
    break
  done
  grep 'is running [0-9]' dev.log
  export COPPICE_RPC_URL=https://127.0.0.1:$port
  coppice wallet new > /dev/null
  coppice wallet faucet > /dev/null
}

# start_network_for_gpus [MAX_SPAN_HEIGHT]: the same, with work billed at a hundredth.
# $nodes are the ids of the coordinators, whose ports count up from the first.
start_network_for_gpus() {
  local number members=() urls=() flags
  for number in {0..4}; do
    coppice wallet new "node-$number" > /dev/null
    local rpc=127.0.0.1:$((first_port + number)) peer=127.0.0.1:$((first_port + 5 + number))
    members+=(--coordinator "$(coppice wallet address "node-$number"),$rpc,$peer")
    urls+=("https://$rpc")
  done
  coppice genesis new --name gpus --faucet 100000000 --work-scale openvm=10000 "${members[@]}" > /dev/null
  [[ ! ${1:-} ]] || sed -i "s/^max_span_height = .*/max_span_height = $1/" genesis.toml
  for number in {0..4}; do
    flags=(--genesis genesis.toml --data-dir "data-$number" --account "node-$number")
    coppice genesis found "${flags[@]}" > /dev/null
    coppice node "${flags[@]}" &> "node-$number.log" &
    nodes+=($!)
  done
  COPPICE_RPC_URL=$(IFS=, && echo "${urls[*]}")
  export COPPICE_RPC_URL
  coppice status --wait > /dev/null
  coppice wallet new > /dev/null
  coppice wallet faucet > /dev/null
}

# start_prover NAME [ARGUMENTS]: a prover with its own account. Its log is NAME.log.
start_prover() {
  [[ -e keystores/$1 ]] || coppice wallet new --account "$1" > /dev/null
  coppice wallet faucet --account "$1" > /dev/null
  say "\$ coppice prover run --account $* &"
  coppice prover run --stake 10000000 --account "$@" &> "$1.log" &
}

# wait_for_prover NAME: until the network can offer it a job.
wait_for_prover() { until_true 1800 is_ready "$1"; }
is_ready() { [[ $(coppice prover status "$1" --json 2>&1) == *'"systems":["openvm"]'* ]]; }

# Puts the cheater's backend here, and the hostile guest with which it forges.
# On a machine with no compiler, COPPICE_ZKVM_HOSTILE names that guest.
build_cheater() {
  [[ ${COPPICE_ZKVM_CHEATER:-} ]] || build backends/openvm --example cheater
  ln -s "${COPPICE_ZKVM_CHEATER:-$root/backends/openvm/target/release/examples/cheater}" cheater
  if [[ ${COPPICE_ZKVM_HOSTILE:-} ]]; then
    cp "$COPPICE_ZKVM_HOSTILE" hostile.elf
  else
    coppice-openvm build "$root/backends/openvm/tests/hostile-guest" --out hostile.elf
  fi
}

# A prover that forges one leaf. It is then killed, since each forgery costs as much as a proof.
start_forger() {
  start_prover forger --backend 'openvm=./cheater forge hostile.elf' "$@"
  local forger=$!
  { wait_for $forger 'the proof was bad' forger.log && kill -KILL $forger; } &
}
